"""Prints the clauses which say that so many pigeons each have one hole of their own.

`python pigeons.py 9 8` has no solution. Without lemmas, a proof of that tries every arrangement.
"""

import sys
from itertools import combinations

pigeons, holes = map(int, sys.argv[1:])
sits = [[pigeon * holes + hole + 1 for hole in range(holes)] for pigeon in range(pigeons)]
apart = [[-a[hole], -b[hole]] for hole in range(holes) for a, b in combinations(sits, 2)]
apart += [[-a, -b] for pigeon in sits for a, b in combinations(pigeon, 2)]
print("p cnf", pigeons * holes, len(sits + apart))
for clause in sits + apart:
    print(*clause, 0)

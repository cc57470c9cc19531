"""Prints the clauses which say that the numbers 1 to N can be coloured red and blue with no RED red
numbers, and no BLUE blue ones, at equal distances: `python waerden.py RED BLUE N`.

By van der Waerden's theorem that fails for a large enough N. For 3 and 10 the least is 97.
"""

import sys

red, blue, n = map(int, sys.argv[1:])
clauses = [
    [sign * (first + step * gap) for step in range(length)]
    for sign, length in [(-1, red), (1, blue)]
    for gap in range(1, n)
    for first in range(1, n + 1 - (length - 1) * gap)
]
print("p cnf", n, len(clauses))
for clause in clauses:
    print(*clause, 0)

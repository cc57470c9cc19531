# A child that `multiprocessing` spawns imports a `Program`'s file, and does not run its set-up.
# CONTROL=1 forks the child.
from rig import CONTROL, compare, write

write(
    "prover.py",
    f"""
    import allback, multiprocessing
    DEPTH = 3
    @allback.setup
    def prepare(depth):
        global DEPTH
        DEPTH = depth
    def depth(): return DEPTH
    @allback.task
    def solve(cx):
        with multiprocessing.get_context("{"fork" if CONTROL else "spawn"}").Pool(1) as pool:
            return pool.apply(depth)
""",
)
compare("""
    import allback
    print([9])
    print(allback.Client().run(allback.Program("prover.py", 9).solve).results)
""")

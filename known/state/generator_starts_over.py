# Seeds since the imports are sought, but no draws. So a task repeats what the client has drawn after a seed at a module's top.
# CONTROL=1 has the client draw nothing first.
from rig import CONTROL, compare

compare(f"""
    import random, allback
    random.seed(7)
    @allback.task
    def solve(cx): return random.getrandbits(40)
    if __name__ == "__main__":
        {"" if CONTROL else "random.random()"}
        BOTH
""")

# `_pickling._Order.joined` shapes the bytes that `submit` sends, and not only their digest.
# CONTROL=1 uses `run`.
from rig import CONTROL, compare

compare(f"""
    import allback
    @allback.task
    def solve(cx, term, at): return [it is at for it in term]
    if __name__ == "__main__":
        term, client = [tuple(["g", "a"]) for _ in range(2)], allback.Client()
        print([solve(None, term, term[0])])
        if {CONTROL}: print(client.run(solve, term, term[0]).results)
        else:
            job = client.submit("proof", solve, term, term[0])
            job.wait(), print([*job.results()])
""")

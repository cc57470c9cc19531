# To order a set of tables `submit_async` asks the cluster, and then gathers the variables again.
# CONTROL=1 has the tables in a list.
from rig import CONTROL, compare

compare(f"""
    import allback, asyncio
    DEPTH = 0
    @allback.task
    def solve(cx, tables): return DEPTH
    def deepen():
        global DEPTH
        DEPTH += 1
    async def main(client):
        tables = {"list" if CONTROL else "set"}(map(client.put, [b"a", b"b"]))
        deepen()
        print([DEPTH])
        asyncio.get_running_loop().call_soon(deepen)
        return await client.submit_async("proof", solve, tables)
    if __name__ == "__main__":
        job = asyncio.run(main(allback.Client()))
        job.wait(), print([*job.results()])
""")

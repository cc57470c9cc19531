# A value that cannot travel gets a stand-in, and compiled code that sorts values by their types passes over that.
# CONTROL=1 has a relative path.
from rig import CONTROL, compare, write

write("goal.p")
compare(f"""
    import json, os, allback
    INPUTS = {{"tries": 2}}
    @allback.task
    def solve(cx): return "goal.p" in json.dumps(INPUTS, default=lambda _: None)
    if __name__ == "__main__":
        INPUTS["goal"] = {"'goal.p'" if CONTROL else "os.path.abspath('goal.p')"}
        BOTH
""")

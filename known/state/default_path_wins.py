# A variable of the environment that an import has set to a path passes, though the main block has changed it since.
# CONTROL=1 leaves it unchanged.
from rig import CONTROL, compare

compare(f"""
    import os, subprocess, allback
    os.environ.setdefault("AXIOMS", "/opt/first")
    @allback.task
    def solve(cx): return subprocess.getoutput("printenv AXIOMS")
    if __name__ == "__main__":
        {"" if CONTROL else "os.environ['AXIOMS'] = '/opt/second'"}
        BOTH
""")

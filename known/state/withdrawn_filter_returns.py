# A setting that has Python's default does not travel, so a worker keeps what its own import has set.
# CONTROL=1 sets nothing at the top.
from rig import CONTROL, compare

compare(f"""
    import warnings, allback
    {"" if CONTROL else "warnings.simplefilter('error')"}
    @allback.task
    def solve(cx):
        try: return warnings.warn("rounded") or "goes on"
        except UserWarning: return "raises"
    if __name__ == "__main__":
        warnings.resetwarnings()
        BOTH
""")

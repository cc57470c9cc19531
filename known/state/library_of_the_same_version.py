# Only the version of an installed library is compared, so workers run its old code after it was mended under the same number.
# CONTROL=1 installs the same code on both sides.
import base64
import hashlib

from rig import CONTROL, TOP, compare, write


def install(side: str, limit: int) -> dict[str, str]:
    site, text = f"../{side}/site-packages", f"def limit(): return {limit}"
    digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=").decode()
    write(f"{site}/bounds.py", text)
    write(f"{site}/bounds-1.0.dist-info/METADATA", "Name: bounds", "Version: 1.0")
    write(f"{site}/bounds-1.0.dist-info/RECORD", f"bounds.py,sha256={digest},{len(text)}")
    return {"PYTHONPATH": str(TOP / side / "site-packages")}


main = """
    import allback, bounds
    @allback.task
    def solve(cx): return bounds.limit()
    if __name__ == "__main__":
        BOTH
"""
compare(main, client=install("client", 9), workers=install("worker", 9 if CONTROL else 8))

# What a package has registered under one of the user's own classes is not compared with a clean import.
# CONTROL=1 registers it at the top.
from rig import CONTROL, compare

compare(f"""
    import copyreg, pickle, allback
    class Symbol: pass
    def register(): copyreg.pickle(Symbol, lambda _: (str, ("interned",)))
    @allback.task
    def solve(cx): return pickle.loads(pickle.dumps(Symbol())) == "interned"
    {"register()" if CONTROL else ""}
    if __name__ == "__main__":
        register()
        BOTH
""")

# With `immutable=1`, which the manual advises, SQLite ignores the commits that are still in the file `-wal`.
# CONTROL=1 closes the client's connection first.
from rig import CONTROL, compare

compare(f"""
    import sqlite3, allback
    @allback.task
    def solve(cx):
        file = "file:lemmas.db?immutable=1" if cx else "file:lemmas.db"
        return sqlite3.connect(file, uri=True).execute("select count(*) from lemmas").fetchone()
    def main():
        db = sqlite3.connect("lemmas.db")
        db.executescript("create table lemmas(text); pragma journal_mode=wal; insert into lemmas values ('p')")
        {"db.close()" if CONTROL else ""}
        BOTH
    if __name__ == "__main__": main()
""")

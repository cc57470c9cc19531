# A client from standard input failed its job

**Found** by a model that tested upgrades.

**How it showed.** `python - <main.py` failed with "/var has not travelled".

**Cause.** Its file, `<stdin>`, was resolved inside the copy, and then had the copy put before it again.

**Fix.** Only an absolute path is moved into the copy.

**Test.** `test_a_client_may_come_from_standard_input`.

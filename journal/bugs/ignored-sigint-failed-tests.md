# The tests of Ctrl-C failed in the background of a script

**Found by** a review of f82361c.

**What happened.** Four tests of Ctrl-C failed, and one hung for five minutes, if a script had started the suite with `&`.

**The cause.** A shell starts such a command with SIGINT ignored. Every child inherits that, and Python then installs no handler.

**The fix.** `conftest.py` installs the handler. Children do not inherit one, and so begin with the default.

**The test.** `test_the_tests_of_ctrl_c_pass_where_sigint_is_ignored`.

**What it cost.** Nothing.

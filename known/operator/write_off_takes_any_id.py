# `write-off` reports success for a disk or table that never existed, so a typing error goes unnoticed,
# and the job waits on. The first bank takes the order, and only a table's home knows those ids.
from rig import create, has, need, replica, run, verdict

create(0, 1)
replica(0, 0)
need(lambda: has(1), "a bank")
orders = ("disks", "0123456789abcdef"), ("tables", "0.12345")
codes = [run("write-off", *it)[0] for it in orders]
verdict(0 in codes, f"the exit codes were {codes}")

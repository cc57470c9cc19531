#!/usr/bin/env python
"""A pickle shows which objects are one, so equal arguments can have other bytes. CONTROL=1 repeats the very same list."""
import json, os, sys
import allback


@allback.task
def echo(cx, x):
    return x


if __name__ == "__main__":
    with allback.LocalCluster(1) as c:
        c.submit("same", echo, goal := [["and", "pq"], ["or", "pq"]])
        try:
            c.submit("same", echo, goal if os.environ.get("CONTROL") == "1" else json.loads(json.dumps(goal)))
        except allback.errors.NameTaken as error:
            sys.exit(repr(error))

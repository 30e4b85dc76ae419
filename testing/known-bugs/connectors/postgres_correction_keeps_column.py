#!/usr/bin/env python3
"""A replay must clear the column into which only the faulty revision wrote. It wrote in a replay, except with --control."""
from harness import *


def main():
    cluster, postgres = Cluster(1), Postgres()
    postgres.run_sql("CREATE TABLE t (_id text PRIMARY KEY, k text, first text, wrong text, fixed text)")
    nodes = {"p.in": {"kind": "ingestor", "key": "k", "schema": {"k": "string"}},
             "p.out": {"kind": "emitter", "inputs": ["copy"], "sink": postgres.create_sink("t")}}

    def copy_key(column):
        return cluster.commit_change(nodes | {"p.copy": {"kind": "junction", "inputs": ["in"], "steps": [{"set": {column: "k"}}]}})

    revision = copy_key("wrong" if IS_CONTROL else "first")
    cluster.send_records("p.in", [{"k": "a"}])
    if not IS_CONTROL:
        copy_key("wrong")
        cluster.run_command("replay", "p.out", "--from-revision", str(revision), "--yes")
    require(wait_until(lambda: postgres.run_sql("SELECT wrong FROM t") == "a", 60), "No row has wrong=a")
    copy_key("fixed")
    cluster.run_command("replay", "p.out", "--from-revision", str(revision), "--yes")
    require(postgres.run_sql("SELECT fixed FROM t") == "a", "Expected one row with fixed=a")
    return postgres.run_sql("SELECT wrong FROM t") == "a"


run_main(main)

#!/usr/bin/env python3
"""A replay under corrected logic must correct the row in PostgreSQL, or fail. The user may read only _id."""
from harness import *


def define_junction(factor):
    return {"kind": "junction", "inputs": ["in"], "steps": [{"set": {"wh": f"wh * {factor}"}}]}


def main():
    cluster, postgres = Cluster(1), Postgres()
    postgres.run_sql("CREATE TABLE readings (_id text PRIMARY KEY, _revision bigint, meter text, wh bigint)")
    postgres.run_sql("CREATE ROLE appender LOGIN; GRANT INSERT, SELECT (_id) ON readings TO appender")
    revision = cluster.commit_change({
        "p.in": {"kind": "ingestor", "key": "meter", "schema": {"meter": "string", "wh": "int"}},
        "p.scale": define_junction(100),
        "p.out": {"kind": "emitter", "inputs": ["scale"], "sink": {**postgres.create_sink("readings"), "username": "appender"}}})
    cluster.send_records("p.in", [{"meter": "m1", "wh": 1}])
    require(wait_until(lambda: postgres.run_sql("SELECT wh FROM readings") == "100", 60), "No row has wh=100")
    cluster.commit_change({"p.scale": define_junction(1000)})
    print(cluster.run_command("replay", "p.out", "--from-revision", str(revision), "--yes"))
    return not wait_until(lambda: postgres.run_sql("SELECT wh FROM readings") == "1000", 3)


run_main(main)

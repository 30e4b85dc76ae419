#!/usr/bin/env python3
"""A write that an InfluxDB client repeats after a lost response must keep its id."""
from harness import *


def main():
    cluster, sink = Cluster(1), HttpSink()
    cluster.commit_change({
        "p.in": {"kind": "ingestor", "key": "meter", "schema": {"meter": "string", "time": "timestamp", "number": "int"}},
        "p.out": {"kind": "emitter", "inputs": ["in"], "sink": sink.definition}})
    for number in (1, 1, 2):
        line = f"energy,meter=m1 number={number}i 177247260{number}000000000"
        status, response = cluster.call_api("/write?db=p.in", line.encode(), "text/plain", "data-1")
        require(status == 204, f"The write failed: status={status}, response={response}")
    require(wait_until(lambda: any(record["number"] == 2 for record in sink.records), 60), "No record has number=2")
    ids = {record["_id"] for record in sink.records if record["number"] == 1}
    print(f"ids={sorted(ids)} (expected one)")
    return len(ids) != 1


run_main(main)

#!/usr/bin/env python3
"""Two readings that differ only in a numeric channel must be two InfluxDB points."""
from harness import *


def main():
    cluster, influx = Cluster(1), Influx()
    cluster.commit_change({
        "p.in": {"kind": "ingestor", "key": "meter", "schema": {"meter": "string", "time": "timestamp", "channel": "int"}},
        "p.out": {"kind": "emitter", "inputs": ["in"], "format": "influx", "sink": influx.create_sink("grid")}})
    cluster.send_records("p.in", [{"meter": "m1", "time": "2026-03-02T08:00:00Z", "channel": channel} for channel in (1, 2)])

    def list_channels():
        return sorted(point["channel"] for point in influx.run_query("grid", "SELECT * FROM penstock"))

    require(wait_until(lambda: 2 in list_channels(), 60), "No point has channel=2")
    print(f"channels={list_channels()} (expected [1, 2])")
    return list_channels() != [1, 2]


run_main(main)

#!/usr/bin/env python3
"""A replay must not put an old reading over its later correction in InfluxDB. With --control, it has no --before-revision."""
from connector_harness import *


def main():
    cluster, influx = Cluster(1), Influx()

    def create_junction(factor):
        return {"p.clean": {"kind": "junction", "inputs": ["in"], "steps": [{"set": {"wh": f"kwh * {factor}"}}]}}

    def read_values(field):
        return [point[field] for point in influx.run_query("grid", "SELECT * FROM penstock")]

    def send_reading(kwh):
        cluster.send_records("p.in", [{"meter": "m1", "time": "2026-03-02T08:00:00Z", "kwh": kwh}])
        require(wait_until(lambda: read_values("kwh") == [kwh], 20), f"No point has kwh={kwh}")

    cluster.commit_change({
        "p.in": {"kind": "ingestor", "key": "meter", "schema": {"meter": "string", "time": "timestamp", "kwh": "double"}}, **create_junction(1000),
        "p.out": {"kind": "emitter", "inputs": ["clean"], "format": "influx", "tags": [], "sink": influx.create_sink("grid")}})
    cluster.commit_change(create_junction(100))
    send_reading(1.0)
    cluster.commit_change(create_junction(1000))
    send_reading(2.0)
    print(cluster.run_command("replay", "p.out", "--from-revision", "2", *([] if IS_CONTROL else ["--before-revision", "3"]), "--yes"))
    print(f"wh={read_values('wh')}; expected [2000]")
    return read_values("wh") != [2000]


run_main(main)

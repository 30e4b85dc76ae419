#!/usr/bin/env python3
"""The `precision` of an InfluxDB client must apply only to the timestamp of the line. --control omits the parameter."""
from harness import IS_CONTROL, Cluster, Sink, run_main, wait_until


def check_promise():
    sink = Sink()
    with Cluster(1, 1) as cluster:
        cluster.create_pipeline("p", {"meter": "string", "time": "timestamp", "readAt": "timestamp"}, sink)
        status, _ = cluster.send_request("POST", "/write?db=p.in" + ("" if IS_CONTROL else "&precision=ns"), "e,meter=m1 readAt=1772472600i 1772472600000000000")
        value = wait_until(lambda: sink.get_records("p"), 20)[0]["readAt"] if status == 204 else None
        print(f"status: {status}, readAt: {value}")
        return status == 204 and value != "2026-03-02T17:30:00Z"


run_main(check_promise)

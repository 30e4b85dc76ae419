#!/usr/bin/env python3
"""The CSV column `A-` (exported energy) must not fill the field `A+` (imported energy). --control names the column `B-`."""
from harness import IS_CONTROL, Cluster, Sink, run_main, wait_until


def check_promise():
    sink = Sink()
    with Cluster(1, 1) as cluster:
        cluster.create_pipeline("p", {"meter": "string", "A+": "double"}, sink)
        body = f"meter,{'B-' if IS_CONTROL else 'A-'}\nm1,1.5\n"
        status, text = cluster.send_request("POST", "/v1/ingestors/p.in/records", body, {"Content-Type": "text/csv"})
        print(status, text, status == 200 and wait_until(lambda: sink.get_records("p"), 20))
        return status == 200


run_main(check_promise)

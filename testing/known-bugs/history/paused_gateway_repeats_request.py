#!/usr/bin/env python3
"""P4, P8: a paused server appends an old request again after its ingestor was deleted and added again.

Sequence 1 goes to a paused server that has no cached route of the ingestor, and times out.
The source repeats it on another server at once, and continues to sequence 40.
An operator deletes the pipeline and reverts that. The paused server resumes. With --control, the pipeline is not deleted.
"""
import time
import harness

REQUEST_COUNT = 40


def run_scenario(is_control):
    sinks = harness.SinkServer()
    with harness.Cluster(control_count=1) as cluster:
        nodes = {"p.in": {"kind": "ingestor", "key": "k", "server": "data-1", "schema": {"k": "string", "n": "int"}},
                 "p.out": {"kind": "emitter", "inputs": ["in"], "sink": sinks.define_http_sink("out")}}
        cluster.apply_change(nodes)
        cluster.pause_server("data-3")
        if cluster.post_records("p.in", [{"k": "meter", "n": 1}], "site", 1, "data-3", timeout=2)[0] != 0:
            raise harness.HarnessError("The paused server answered")
        for number in range(1, REQUEST_COUNT + 1):
            cluster.send_records("p.in", [{"k": "meter", "n": number}], producer="site", sequence=number, server="data-1")
        if not is_control:
            cluster.apply_change({"p.out": None, "p.in": None})
            cluster.apply_change(nodes)
        cluster.resume_server("data-3")
        time.sleep(6)
        numbers = list({row["_id"]: row["n"] for row in sinks.list_rows("out")}.values())
        ids = sorted({row["_id"] for row in sinks.list_rows("out") if row["n"] == 1})
    return len(ids) > 1, f"ids_of_reading_1={ids} (expected one), last_first_deliveries={numbers[-4:]}"


if __name__ == "__main__":
    harness.run_script(run_scenario)

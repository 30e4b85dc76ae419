#!/usr/bin/env python3
"""`backlog discard --all` asks "Discard 0 record(s)?" and drops the windows that `idleTimeout` has emitted. --control omits it."""
import re
from harness import *

WINDOW_COUNT = 100


def run_scenario():
    sink = Sink()
    window = {"time": "t", "size": "1m", "idleTimeout": "3s", "aggregates": {"v": {"sum": "v"}}}
    sink.status_by_path["/billing"] = 503
    with Cluster(1) as cluster:
        cluster.apply_pipelines({"north": {"meters": define_ingestor({"k": "string", "v": "int", "t": "timestamp"}),
                                           "totals": define_junction(["meters"], [{"window": window}]),
                                           "billing": define_emitter(["totals"], sink.get_url("/billing"))}})
        cluster.send_records("north.meters", [{"k": f"m{index}", "v": 1, "t": "2024-01-01T00:00:00Z"} for index in range(WINDOW_COUNT)])
        require_condition(lambda: "error" in cluster.get_document("/v1/nodes/north.billing"), "a failed delivery")
        stated_count = 0
        if not IS_CONTROL:
            result = cluster.run_logged("backlog", "discard", "north.billing", "--all", stdin_text="y\n")
            stated_count = int(re.search(r"(\d+) record", result.stdout + result.stderr)[1])
            time.sleep(1)
        sink.status_by_path["/billing"] = 200
        wait_until(lambda: len(sink.get_ids("/billing")) == WINDOW_COUNT, 8)
        dropped_count = WINDOW_COUNT - len(sink.get_ids("/billing"))
        log_message(f"stated={stated_count} dropped={dropped_count}")
        return stated_count == 0 and dropped_count > 0


run_main(run_scenario)

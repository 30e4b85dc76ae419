#!/usr/bin/env python3
"""`backlog reprocess` without --allow-mixed-revisions drops records that both revisions deliver to the sink.

By default two filters divide the records. With --routes, two routes do, and the change replaces them with those filters.
--control omits `reprocess`.
"""
from harness import *


def run_scenario():
    sink = Sink()
    url = sink.get_url("/billing")

    def define_graph(threshold, has_routes):
        if has_routes:
            nodes = {"classify": define_junction(["meters"], [], routes=[{"name": "high", "when": f"v >= {threshold}"}])}
        else:
            nodes = {"above": define_junction(["meters"], [{"filter": f"v >= {threshold}"}]),
                     "below": define_junction(["meters"], [{"filter": f"v < {threshold}"}])}
        return {"north": {"meters": define_ingestor(), **nodes,
                          "high": define_emitter(["classify:high" if has_routes else "above"], url),
                          "normal": define_emitter(["classify:default" if has_routes else "below"], url)}}

    def get_values():
        return {record["v"] for record in sink.get_records("/billing")}

    with Cluster(1) as cluster:
        cluster.apply_pipelines(define_graph(20, "--routes" in sys.argv))
        cluster.run_checked("pause", "north.high", "--yes")
        cluster.send_records("north.meters", [{"k": f"m{value}", "v": value} for value in range(100)])
        require_condition(lambda: len(get_values()) == 20, "the deliveries of north.normal")
        cluster.apply_pipelines(define_graph(70, False), "--preview-timeout=0")
        if not IS_CONTROL:
            cluster.run_logged("backlog", "reprocess", "north.high", "--yes")
        cluster.run_checked("resume", "north.high", "--yes")
        wait_until(lambda: len(get_values()) == 100, 5)
        backlog_count = cluster.get_document("/v1/nodes/north.meters")["backlogRecords"]
        log_message(f"acknowledged=100 delivered={len(get_values())} backlog={backlog_count}")
        return len(get_values()) < 100


run_main(run_scenario)

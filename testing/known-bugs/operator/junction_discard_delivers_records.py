#!/usr/bin/env python3
"""The records that `backlog discard` drops at a paused stateless junction must not reach its consumer."""
from harness import *


def run_case():
    sink = Sink()
    with Cluster(1) as cluster:
        cluster.apply_pipelines({"north": {"meters": define_ingestor(), "clean": define_junction(["meters"], [{"filter": "v > 0"}]),
                                           "billing": define_emitter(["clean"], sink.get_url("/billing"))}})
        cluster.run_checked("pause", "north.clean", "--yes")
        cluster.send_records("north.meters", [{"k": "m1", "v": 1}])
        cluster.run_checked("backlog", "discard", "north.clean", "--all", "--yes")
        cluster.run_checked("resume", "north.clean", "--yes")
        cluster.send_records("north.meters", [{"k": "m1", "v": 2}])
        require_condition(lambda: any(record["v"] == 2 for record in sink.get_records("/billing")), "the record with v=2", 60)
    values = [record["v"] for record in sink.get_records("/billing")]
    print(f"values={values} (expected [2])")
    return 1 in values


run_main(run_case)

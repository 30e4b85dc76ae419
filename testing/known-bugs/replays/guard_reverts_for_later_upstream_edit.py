#!/usr/bin/env python3
"""replay5-11: a guard reverts a correct filter for a loss that a later edit upstream causes. --control omits the later edit."""
from pipeline import *


def run_case(pipeline):
    def create_records(_):
        return [{"meter": f"m{index}", "wh": index + 1} for index in range(50)]

    pipeline.apply_nodes(meters=define_ingestor(), scaled=define_price("meters", 1), clean=define_filter("scaled", "wh > 0"),
                         billing=pipeline.define_emitter("clean"))
    revision = pipeline.apply_nodes(properties={"guard": {"duration": "15s"}}, clean=define_filter("scaled", "wh > 0 && wh < 1000"))
    pipeline.cluster.send_records("north.meters", create_records(0))
    time.sleep(2)
    if not IS_CONTROL:
        pipeline.apply_nodes(scaled=define_price("meters", 1000))
    guard = pipeline.wait_for_guard(revision, create_records)
    pipeline.cluster.send_records("north.meters", create_records(0))
    time.sleep(2)
    return guard["state"] == "reverted", f"guard_state={guard['state']} largest_delivered_wh={pipeline.list_values('wh')[-1]}"


run_pipeline_case(run_case)

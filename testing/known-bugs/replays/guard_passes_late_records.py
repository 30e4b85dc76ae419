#!/usr/bin/env python3
"""replay5-10: a guard passes a change that makes 90% of a window's records late. --control drops the same records with a filter."""
from pipeline import *


def run_case(pipeline):
    def define_sums(lateness, condition):
        return define_junction(["meters"], [{"filter": condition}, define_window_step(lateness=lateness)])

    def create_records(round_index):
        return [{"meter": f"m{meter_index}", "wh": 2 if index else 1, "time": format_time(START_SECONDS + 60 * round_index - (120 if index else 0))}
                for meter_index in range(10) for index in range(10)]

    pipeline.apply_nodes(meters=define_ingestor(TIMED_SCHEMA), sums=define_sums("10m", "true"), billing=pipeline.define_emitter("sums:default"))
    pipeline.cluster.send_records("north.meters", create_records(0))
    sums = define_sums("10m", "wh == 1") if IS_CONTROL else define_sums("0s", "true")
    guard = pipeline.wait_for_guard(pipeline.apply_nodes(properties={"guard": {"duration": "15s"}}, sums=sums), create_records)
    time.sleep(1)
    return guard["state"] == "passed", f"guard_state={guard['state']} window_wh={sorted(set(pipeline.list_values('wh')))} wh_without_change=19"


run_pipeline_case(run_case)

#!/usr/bin/env python3
"""replay5-9: a harmless edit before the range makes an ordinary repair impossible. --control omits the edits."""
from pipeline import *


def run_case(pipeline):
    total = {"total": {"initial": 0, "update": "state.total + wh"}}
    output = {"set": {"total": "state.total"}}
    resample = {"resample": {"time": "time", "every": "1m", "counter": "wh", "as": "total"}}
    # By name: the steps of the junction `first` before and after the edit, those of `second`, and the options of the replay.
    cases = {
        "filterBeforeWindow": ([{"filter": "wh > 0"}, define_window_step()], [{"filter": "wh >= 1"}, define_window_step()], [{"state": total}, output], []),
        "filterBeforeResample": ([{"filter": "wh > 0"}], [{"filter": "wh >= 1"}], [resample], ["--install-state"])}
    refused_names = []
    for name, (former_steps, steps, second_steps, options) in cases.items():
        case = Pipeline(pipeline.cluster, pipeline.sink, name)
        case.apply_nodes(meters=define_ingestor(TIMED_SCHEMA), clean=define_filter("meters", "wh > 0"), first=define_junction(["clean"], former_steps),
                         second=define_junction(["first"], second_steps), billing=case.define_emitter("second"))
        case.send_readings((1, 0), (2, 60))
        if not IS_CONTROL:
            case.apply_nodes(first=define_junction(["clean"], steps))
        case.send_readings((3, 120))
        bad_revision = case.apply_nodes(clean=define_filter("meters", "wh < 0"))
        case.send_readings((4, 180))
        case.apply_nodes(clean=define_filter("meters", "wh > 0"))
        case.send_readings((5, 240), (6, 300))
        if not case.run_replay(bad_revision, *options):
            refused_names.append(name)
        log_message(name, "totals:", case.list_values("total"))
    return bool(refused_names), f"refused={refused_names}"


run_pipeline_case(run_case)

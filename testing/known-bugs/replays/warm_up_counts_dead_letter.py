#!/usr/bin/env python3
"""replay5-4: the warm-up counts a record that failed behind the state step, and so changed no state. --control omits that record."""
from pipeline import *


def run_case(pipeline):
    def define_totals(share):
        return define_junction(["clean"], [{"state": {"total": {"initial": 0, "update": "state.total + wh"}}},
                                           {"set": {"total": "state.total", "share": share}}])

    pipeline.apply_nodes(meters=define_ingestor(), clean=define_filter("meters", "wh > 0"), totals=define_totals("10 / (wh - 1000)"),
                         billing=pipeline.define_emitter("totals"))
    pipeline.send_readings(*([1, 1] if IS_CONTROL else [1, 1000, 1]))
    pipeline.apply_nodes(totals=define_totals("wh == 1000 ? 0 : 10 / (wh - 1000)"))
    pipeline.send_readings(1)
    bad_revision = pipeline.apply_nodes(clean=define_filter("meters", "wh < 0"))
    pipeline.send_readings(1)
    pipeline.apply_nodes(clean=define_filter("meters", "wh > 0"))
    exact = pipeline.run_replay(bad_revision, "--install-state")
    pipeline.send_readings(1)
    return pipeline.compare_values(exact, "total", [1, 2, 3, 4, 5])


run_pipeline_case(run_case)

#!/usr/bin/env python3
"""replay5-6: after a state variable is renamed with resetState, an earlier range has no warm-up. --control resets without a rename."""
from pipeline import *


def run_case(pipeline):
    def define_totals(name):
        return define_junction(["clean"], [{"state": {name: {"initial": 0, "update": f"state.{name} + wh"}}}, {"set": {"total": f"state.{name}"}}])

    pipeline.apply_nodes(meters=define_ingestor(), clean=define_filter("meters", "wh > 0"), totals=define_totals("total"),
                         billing=pipeline.define_emitter("totals"))
    pipeline.send_readings(1000)
    bad_revision = pipeline.apply_nodes(clean=define_filter("meters", "wh > 1"))
    pipeline.send_readings(10, 1)
    revert_revision = pipeline.apply_nodes(clean=define_filter("meters", "wh > 0"))
    pipeline.apply_nodes(reset_names=["totals"], totals=define_totals("total" if IS_CONTROL else "energy"))
    pipeline.send_readings(5)
    exact = pipeline.run_replay(bad_revision, "--before-revision", revert_revision)
    return pipeline.compare_values(exact, "total", [5, 1000, 1010, 1011])


run_pipeline_case(run_case)

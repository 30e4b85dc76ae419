#!/usr/bin/env python3
"""replay5-5: the warm-up revives a total that had expired before expireAfter was raised. --control does not raise it."""
from pipeline import *


def run_case(pipeline):
    def define_totals(expiry):
        return define_junction(["clean"], [{"state": {"total": {"initial": 0, "update": "state.total + wh", "expireAfter": expiry}}},
                                           {"set": {"total": "state.total"}}])

    pipeline.apply_nodes(meters=define_ingestor(), clean=define_filter("meters", "wh > 0"), totals=define_totals("20s"),
                         billing=pipeline.define_emitter("totals"))
    pipeline.send_readings(1000, delay_seconds=22)
    if not IS_CONTROL:
        pipeline.apply_nodes(totals=define_totals("1h"))
    pipeline.send_readings(1)
    bad_revision = pipeline.apply_nodes(clean=define_filter("meters", "wh < 0"))
    pipeline.send_readings(1)
    pipeline.apply_nodes(clean=define_filter("meters", "wh > 0"))
    exact = pipeline.run_replay(bad_revision, "--install-state")
    pipeline.send_readings(1)
    return pipeline.compare_values(exact, "total", [1, 2, 3, 1000])


run_pipeline_case(run_case)

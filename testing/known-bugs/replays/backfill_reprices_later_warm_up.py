#!/usr/bin/env python3
"""replay5-1: the backfill of a new consumer makes a later repair reprice old records. --control omits the backfill."""
from pipeline import *


def run_case(pipeline):
    pipeline.apply_nodes(meters=define_ingestor(), clean=define_filter("meters", "wh > 0"), priced=define_price("clean", 10),
                         totals=define_total(["priced"]), billing=pipeline.define_emitter("totals"))
    pipeline.send_readings(1000)
    pipeline.apply_nodes(priced=define_price("clean", 20))
    pipeline.send_readings(1)
    pipeline.apply_nodes(analytics=pipeline.define_emitter("totals", "analytics"))
    if not IS_CONTROL and not pipeline.run_replay(1, "--id-suffix", "", emitter="analytics"):
        raise HarnessError("The backfill failed")
    bad_revision = pipeline.apply_nodes(clean=define_filter("meters", "wh < 0"))
    pipeline.send_readings(1)
    pipeline.apply_nodes(clean=define_filter("meters", "wh > 0"))
    exact = pipeline.run_replay(bad_revision, "--install-state")
    pipeline.send_readings(1)
    return pipeline.compare_values(exact, "total", [10000, 10020, 10040, 10060])


run_pipeline_case(run_case)

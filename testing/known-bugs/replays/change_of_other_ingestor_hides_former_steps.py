#!/usr/bin/env python3
"""replay5-7: after a change of another ingestor's path, the warm-up of a kept window uses the current price. --control omits that change."""
from pipeline import *


def run_case(pipeline):
    window = define_window_step(size="2s", idleTimeout="4s", maxClockSkew="1s", onChange="keep")
    pipeline.apply_nodes(meters=define_ingestor(TIMED_SCHEMA), priced=define_price("meters", 10),
                         other=define_ingestor(TIMED_SCHEMA), otherPriced=define_price("other", 1),
                         sums=define_junction(["priced", "otherPriced"], [window]), billing=pipeline.define_emitter("sums"))
    if not IS_CONTROL:
        pipeline.apply_nodes(otherPriced=define_price("other", 2))
    # Exceeds the window's horizon of 9 s.
    time.sleep(12)
    pipeline.send_readings((1000, 0), delay_seconds=0)
    bad_revision = pipeline.apply_nodes(priced=define_price("meters", 200))
    pipeline.send_readings((1, 1), delay_seconds=0)
    pipeline.apply_nodes(priced=define_price("meters", 20))
    pipeline.send_readings((1, 10), delay_seconds=8)
    return pipeline.compare_values(pipeline.run_replay(bad_revision), "wh", [20, 10020])


run_pipeline_case(run_case)

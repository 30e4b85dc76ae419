#!/usr/bin/env python3
"""replay5-3: the warm-up gives a window that a split or idleTimeout emitted the current price.

With --idle, idleTimeout emits the window. --control lets a later record close it.
"""
from pipeline import *


def run_case(pipeline):
    is_idle = "--idle" in sys.argv
    pipeline.apply_nodes(meters=define_ingestor(TIMED_SCHEMA), clean=define_filter("meters", "wh >= 0"),
                         minutes=define_junction(["clean"], [define_window_step(idleTimeout="2s" if is_idle else "1h")]),
                         priced=define_price("minutes", 10), totals=define_total(["priced"]), billing=pipeline.define_emitter("totals"))
    pipeline.send_readings(*([(1000, -100), (0, 0)] if IS_CONTROL else [(0, -100), (1000, 0)]), delay_seconds=6 if is_idle else 1)
    # A correct change of the price. Its edit of the filter splits the open window.
    pipeline.apply_nodes(priced=define_price("minutes", 20), **({} if is_idle else {"clean": define_filter("meters", "wh > -1")}))
    pipeline.send_readings((1, 100))
    bad_revision = pipeline.apply_nodes(clean=define_filter("meters", "wh > 100"))
    pipeline.send_readings((1, 200))
    pipeline.apply_nodes(clean=define_filter("meters", "wh >= 0" if is_idle else "wh > -1"))
    pipeline.send_readings((2, 300), *([] if is_idle else [(3, 400)]), delay_seconds=6 if is_idle else 1)
    exact = pipeline.run_replay(bad_revision)
    return pipeline.compare_values(exact, "total", [10000 if IS_CONTROL else 0, 10000, 10020, 10040, 10080])


run_pipeline_case(run_case)

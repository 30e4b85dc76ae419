#!/usr/bin/env python3
"""replay5-2: a record that a sort held at the bad change gets the current steps. --control releases it before that change."""
from pipeline import *


def run_case(pipeline):
    pipeline.apply_nodes(meters=define_ingestor(TIMED_SCHEMA),
                         ordered=define_junction(["meters"], [{"sort": {"time": "time", "lateness": "50s", "idleTimeout": "1h"}}]),
                         priced=define_price("ordered", 10), totals=define_total(["priced"]), billing=pipeline.define_emitter("totals"))
    pipeline.send_readings(*([(1000, -100), (0, 0)] if IS_CONTROL else [(0, -100), (1000, 0)]))
    bad_revision = pipeline.apply_nodes(priced=define_price("ordered", 200))
    pipeline.send_readings((1, 100))
    pipeline.apply_nodes(priced=define_price("ordered", 20))
    pipeline.send_readings((2, 200), (3, 300))
    exact = pipeline.run_replay(bad_revision)
    log_message("wh:", pipeline.list_values("wh"))
    return pipeline.compare_values(exact, "total", [10000 if IS_CONTROL else 0, 10000, 10020, 10060])


run_pipeline_case(run_case)

#!/usr/bin/env python3
"""replay5-8: a second replay's warm-up differs from the state that the first installed, so a total falls.

--control leaves the second ingestor's price unchanged.
"""
from pipeline import *


def run_case(pipeline):
    pipeline.apply_nodes(meters=define_ingestor(), other=define_ingestor(), priced=define_price("meters", 10), otherPriced=define_price("other", 10),
                         totals=define_total(["priced", "otherPriced"]), billing=pipeline.define_emitter("totals"))
    pipeline.send_readings(1000)
    bad_revision = pipeline.apply_nodes(priced=define_price("meters", 200))
    pipeline.send_readings(1)
    pipeline.send_readings(100, ingestor="other")
    pipeline.apply_nodes(priced=define_price("meters", 10))
    if not IS_CONTROL:
        pipeline.apply_nodes(otherPriced=define_price("other", 20))
    exact = pipeline.run_replay(bad_revision, "--install-state")
    pipeline.send_readings(1)
    totals = pipeline.list_values("total")
    bad_revision = pipeline.apply_nodes(priced=define_price("meters", 200))
    pipeline.send_readings(1)
    pipeline.apply_nodes(priced=define_price("meters", 10))
    exact &= pipeline.run_replay(bad_revision, "--install-state")
    pipeline.send_readings(1)
    return pipeline.compare_values(exact, "total", totals + [totals[-1] + 10, totals[-1] + 20])


run_pipeline_case(run_case)

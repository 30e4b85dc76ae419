#!/usr/bin/env python3
"""replay5-13: if an influx emitter has tags, dropping the key from before a keyed relay merges points. --control omits the drop."""
from pipeline import *


def run_case(pipeline):
    schema = {"meter": "int", "feeder": "string", "channel": "int", "kwh": "double", "time": "timestamp"}
    pipeline.apply_nodes(meters=define_ingestor(schema), feeders={"kind": "relay", "inputs": ["meters"], "key": "feeder"},
                         clean=define_filter("feeders", "kwh > 0"), billing=pipeline.define_emitter("clean", format="influx", tags=["channel"]))
    if not IS_CONTROL:
        try:
            pipeline.apply_nodes(clean=define_junction(["feeders"], [{"drop": ["meter"]}]))
        except HarnessError as error:
            log_message("The change was refused:", error)
    pipeline.cluster.send_records("north.meters", [
        {"meter": index, "feeder": "f", "channel": 1, "kwh": index + 0.5, "time": format_time(START_SECONDS)} for index in range(20)])
    pipeline.sink.wait_for_ids("/north/billing", 20)
    lines = list(pipeline.sink.get_latest_records("/north/billing"))
    point_count = len({(line.split(" ")[0], line.split(" ")[-1]) for line in lines})
    return point_count < 20, f"point_count={point_count} of 20, such as {lines[0]}"


run_pipeline_case(run_case)

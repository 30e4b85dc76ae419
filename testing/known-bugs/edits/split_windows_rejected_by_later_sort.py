#!/usr/bin/env python3
"""edits5-2: in a new pipeline, a filter edit makes a sort reject the split parts of the window before it as future records.

It runs PIPELINE_COUNT pipelines, because the bug is a race. --control makes no edit. --delay=SECONDS precedes the edit (default 2).
"""
import sys, time
import harness
from harness import define_emitter, define_junction

PIPELINE_COUNT = 16
SORT = {"sort": {"time": "time", "lateness": "10m", "idleTimeout": "1h"}}
WINDOW = {"window": {"time": "time", "size": "15m", "idleTimeout": "1h", "aggregates": {"kwh": {"sum": "kwh"}}}}
NODES = {"spread": {"kind": "relay", "key": "meter", "partitions": 1}, "sorted": define_junction([], SORT),
         "totals": define_junction([], WINDOW), "ordered": define_junction([], SORT)}
FILTERED_NODES = {**NODES, "totals": define_junction([], {"filter": "kwh >= 0.0"}, WINDOW)}


def define_chain(name, order, sink, nodes=NODES):
    chain = {f"{name}.{node}": {**nodes[node], "inputs": [source]} for source, node in zip(["meters"] + order, order)}
    return {f"{name}.meters": harness.INGESTOR, **chain, f"{name}.billing": define_emitter([order[-1]], sink)}


def run_scenario(is_control):
    sinks, prefix = harness.SinkServer(), harness.create_pipeline_name()
    names = [f"{prefix}-{index}" for index in range(PIPELINE_COUNT)]
    order = ["spread", "sorted", "totals", "ordered"]
    sum_kwh = lambda name: sum(row["kwh"] for row in sinks.list_first_rows(name) if row["minute"] < 6)
    with harness.open_cluster() as cluster:
        for name in names:
            cluster.apply_change(define_chain(name, order, sinks.define_http_sink(name)))
            cluster.send_readings(range(6), f"{name}.meters")
        time.sleep(next((float(argument[8:]) for argument in sys.argv if argument.startswith("--delay=")), 2))
        for name in names:
            if not is_control:
                cluster.apply_change(define_chain(name, order, sinks.define_http_sink(name), FILTERED_NODES))
        for hour in range(1, 8):
            for name in names:
                cluster.send_readings([60 * hour], f"{name}.meters")
        read_letters = lambda name: cluster.send_request("GET", f"/v1/dead-letters?node={name}.ordered")[1]["records"]
        harness.wait_until(lambda: all(sum_kwh(name) == 600 or read_letters(name) for name in names), 25, interval=1)
        letters_by_name = {name: read_letters(name) for name in names}
        failed_names = [name for name in names if letters_by_name[name]]
        if failed_names:
            print({key: value for key, value in letters_by_name[failed_names[0]][0].items() if key != "data"})
        return bool(failed_names), f"{len(failed_names)} of {PIPELINE_COUNT} pipelines have dead letters; delivered kWh of 600: {[sum_kwh(name) for name in names]}"


harness.run_script(run_scenario)

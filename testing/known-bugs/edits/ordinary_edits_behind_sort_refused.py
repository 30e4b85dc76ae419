#!/usr/bin/env python3
"""edits5-4: everyday edits behind a sort get 409. --control uses a filter in place of the sort."""
import harness
from harness import define_emitter, define_junction

SORT = {"sort": {"time": "time", "lateness": "10m"}}
COUNTER = {"state": {"count": {"initial": 0, "update": "state.count + 1"}}}
WINDOW = {"window": {"time": "time", "size": "15m", "aggregates": {"kwh": {"sum": "kwh"}}}}


def run_scenario(is_control):
    sinks, name = harness.SinkServer(), harness.create_pipeline_name()
    first_step, define_sink = {"filter": "minute >= 0"} if is_control else SORT, sinks.define_http_sink
    qualify_names = lambda nodes: {f"{name}.{node}": definition for node, definition in nodes.items()}
    with harness.open_cluster() as cluster:
        cluster.apply_change(qualify_names({
            "meters": harness.INGESTOR, "sorted": define_junction(["meters"], first_step), "spread": {"kind": "relay", "inputs": ["sorted"], "key": "meter"},
            "archive": define_emitter(["spread"], define_sink("archive")), "deltas": define_junction(["meters"], first_step, COUNTER),
            "totals": define_junction(["deltas"], WINDOW), "billing": define_emitter(["totals"], define_sink("billing")),
            "reports": define_emitter(["totals"], define_sink("reports"))}))
        edits = {"format behind a keyed relay": {"archive": define_emitter(["spread"], define_sink("archive"), format="csv")},
                 "new emitter behind a keyed relay": {"mirror": define_emitter(["spread"], define_sink("mirror"))},
                 "filter before a window": {"totals": define_junction(["deltas"], {"filter": "kwh >= 0.0"}, WINDOW)},
                 "sink behind a window": {"billing": define_emitter(["totals"], define_sink("billing2"))},
                 "deleted emitter behind a window": {"reports": None}}
        statuses = {label: cluster.submit_change(qualify_names(nodes), query="?dryRun=true")[0] for label, nodes in edits.items()}
        if set(statuses.values()) - {200, 409}:
            raise harness.HarnessError(f"Unexpected statuses={statuses}")
        return 409 in statuses.values(), statuses


harness.run_script(run_scenario)

#!/usr/bin/env python3
"""edits5-1: a stateful junction that moves behind its sort and gains a window in one change stops the pipeline permanently.

--control commits the move and the window as two changes. --sort adds a sort instead of a window, with allowReorder.
"""
import sys, time
import harness
from harness import define_emitter, define_junction

COUNTER = {"state": {"count": {"initial": 0, "update": "state.count + 1"}}}
SORT = {"sort": {"time": "time", "lateness": "10m", "idleTimeout": "3s"}}
WINDOW = {"window": {"time": "time", "size": "15m", "idleTimeout": "3s", "aggregates": {"kwh": {"sum": "kwh"}}}}


def run_scenario(is_control):
    sinks, name = harness.SinkServer(), harness.create_pipeline_name()
    holding_step, options = (SORT, {"allowReorder": True}) if "--sort" in sys.argv else (WINDOW, {})
    sum_kwh = lambda: sum(row["kwh"] for row in sinks.list_first_rows("billing"))
    with harness.open_cluster() as cluster:
        sink = sinks.define_http_sink("billing")
        cluster.apply_change({f"{name}.meters": harness.INGESTOR, f"{name}.totals": define_junction(["meters"], COUNTER),
                              f"{name}.sorted": define_junction(["totals"], SORT), f"{name}.billing": define_emitter(["sorted"], sink)})
        cluster.send_readings(range(10), f"{name}.meters")
        harness.wait_until(lambda: sum_kwh() == 1000, 60, "the first 1000 readings")
        nodes = {f"{name}.sorted": define_junction(["meters"], SORT), f"{name}.billing": define_emitter(["totals"], sink)}
        if is_control:
            cluster.apply_change({**nodes, f"{name}.totals": define_junction(["sorted"], COUNTER)}, **options)
            options = {"allowReorder": True}
        change = cluster.apply_change({**nodes, f"{name}.totals": define_junction(["sorted"], COUNTER, holding_step)}, **options)
        harness.log_message(harness.describe_plan(change))
        cluster.send_readings(range(30, 40), f"{name}.meters")
        if harness.wait_until(lambda: sum_kwh() == 2000, 30, interval=0.5):
            return False, "0 of 1000 later readings are undelivered"
        missing_count = 2000 - sum_kwh()
        print("\n".join(line for line in cluster.run_command("status")[1].splitlines() if line.startswith("! " + name)))
        harness.log_message("revert exit code", cluster.run_command("revert", str(change["revision"]), "--yes", "--force")[0])
        cluster.send_readings(range(60, 70), f"{name}.meters")
        harness.wait_until(lambda: sum_kwh() == 3000, 15, interval=0.5)
        return True, f"{missing_count:.0f} of 1000 later readings are undelivered after 30 s, and {3000 - sum_kwh():.0f} of 2000 after a revert"


harness.run_script(run_scenario)

#!/usr/bin/env python3
"""stalls5-3: an edit of an emitter drains the first of two holding steps without allowReorder, and the second releases the records at its shorter idleTimeout.

--window uses a window as the second step. --control omits the edit.
"""
from harness import *


def run_scenario(is_control):
    sinks, has_window = SinkServer(), "--window" in sys.argv
    second = {"window": {"time": "time", "size": "10m", "idleTimeout": "3s"}} if has_window else {"sort": {"time": "time", "lateness": "1m", "idleTimeout": "3s"}}
    with open_cluster() as cluster:
        p = create_pipeline_name()
        graph = {f"{p}.meters": INGESTOR, f"{p}.sorted": define_junction(["meters"], {"sort": {"time": "time", "lateness": "5m"}}),
                 f"{p}.second": define_junction(["sorted"], second), f"{p}.billing": define_emitter(["second"], sinks.define_http_sink("billing"))}
        cluster.apply_change(graph)
        cluster.send_readings([1, 2, 5], f"{p}.meters")
        if not is_control:
            edit = {f"{p}.meters": {**INGESTOR, "partitions": 4}} if has_window else {f"{p}.billing": {**graph[f"{p}.billing"], "onReject": "deadLetter"}}
            status, change = cluster.submit_change(edit)
            if status != 200:
                return False, f"Refused: status={status} {change}"
            log_message(describe_plan(change))
        time.sleep(7)
        cluster.send_readings([3, 4, 6, 20], f"{p}.meters")
        wait_until(lambda: sum(r.get("recordCount") or 1 for r in sinks.list_first_rows("billing")) >= 6 * METER_COUNT, 20)
        rows = sinks.list_first_rows("billing")
        if has_window:
            return any(r["recordCount"] != 6 for r in rows), f"meter 0: {[r for r in rows if r['meter'] == 0]}"
        return count_unsorted_meters(rows) > 0, f"unsorted meters: {count_unsorted_meters(rows)}; meter 0: {[r['minute'] for r in rows if r['meter'] == 0]}"


run_script(run_scenario)

#!/usr/bin/env python3
"""stalls5-2: replacing a sort's ingestor by one with another name and partition count drains the sort without allowReorder.

--control keeps the partition count, so the sort holds its records. --same-name only edits partitions.
"""
from harness import *

SORT = {"sort": {"time": "time", "lateness": "5m"}}


def run_scenario(is_control):
    sinks = SinkServer()
    with open_cluster() as cluster:
        p, name = create_pipeline_name(), "meters" if "--same-name" in sys.argv else "meters2"
        cluster.apply_change({f"{p}.meters": INGESTOR, f"{p}.sorted": define_junction(["meters"], SORT), f"{p}.billing": define_emitter(["sorted"], sinks.define_http_sink("billing"))})
        cluster.send_readings([1, 2, 5], f"{p}.meters")
        time.sleep(1)
        edit = {f"{p}.meters": None, f"{p}.{name}": {**INGESTOR, "partitions": 2 if is_control else 4}, f"{p}.sorted": define_junction([name], SORT)}
        status, change = cluster.submit_change(edit)
        if status == 400:
            log_message("Without resetState:", change)
            status, change = cluster.submit_change(edit, resetState=True)
        if status != 200:
            return False, f"Refused: status={status} {change}"
        log_message(describe_plan(change))
        cluster.send_readings([3, 4, 6, 20], f"{p}.{name}")
        wait_until(lambda: len(sinks.list_first_rows("billing")) >= 6 * METER_COUNT, 20, "delivery")
        rows = sinks.list_first_rows("billing")
        return count_unsorted_meters(rows) > 0, f"unsorted meters: {count_unsorted_meters(rows)}; meter 0: {[r['minute'] for r in rows if r['meter'] == 0]}"


run_script(run_scenario)

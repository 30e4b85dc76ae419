#!/usr/bin/env python3
"""stalls5-4: an emitter of a sort moves to another sink and back while two other ingestors change sorts. The keys of an unmoved ingestor are unsorted without allowReorder.

--control moves no ingestor. --direct reroutes nothing but the sink: it reads the ingestor directly for one revision.
"""
from harness import *

SORT = {"sort": {"time": "time", "lateness": "5m", "idleTimeout": "30s"}}


def run_scenario(is_control):
    sinks = SinkServer()
    with open_cluster() as cluster:
        p = create_pipeline_name()

        def apply_nodes(**nodes):
            log_message(describe_plan(cluster.apply_change({f"{p}.{name}": node for name, node in nodes.items()}, timeout=40)))

        def send_minutes(minutes):
            for index, name in enumerate(("fixed", "a", "b")):
                cluster.send_readings(minutes, f"{p}.{name}", first_meter=1000 * index)
        emitter = define_emitter(["s0"], sinks.define_http_sink("billing"))
        apply_nodes(fixed=INGESTOR, a=INGESTOR, b=INGESTOR, s0=define_junction(["fixed", "a"], SORT), s1=define_junction(["b"], SORT),
                    e0=emitter, e1=define_emitter(["s1"], sinks.define_http_sink("billing")))
        send_minutes([1, 2, 5])
        try:
            apply_nodes(e0=define_emitter(["fixed"], emitter["sink"]) if "--direct" in sys.argv else define_emitter(["s0"], sinks.define_http_sink("other")))
            if not is_control and "--direct" not in sys.argv:
                apply_nodes(s0=define_junction(["fixed", "b"], SORT), s1=define_junction(["a"], SORT))
            apply_nodes(e0=emitter)
        except HarnessError as error:
            if "allowReorder" not in str(error):
                raise
            return False, str(error)
        send_minutes([3, 4, 6])
        time.sleep(2)
        send_minutes([20])
        list_rows = lambda: [row for row in sinks.list_first_rows("billing") if row["meter"] < METER_COUNT]
        wait_until(lambda: len(list_rows()) >= 6 * METER_COUNT, 70, "delivery", interval=0.5)
        rows = list_rows()
        return count_unsorted_meters(rows) > 0, f"unsorted meters of the unmoved ingestor: {count_unsorted_meters(rows)}; meter 0: {[r['minute'] for r in rows if r['meter'] == 0]}"


run_script(run_scenario)

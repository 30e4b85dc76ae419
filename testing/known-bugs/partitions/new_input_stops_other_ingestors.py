#!/usr/bin/env python3
"""whole-4: connecting an ingestor with another partition count stops a junction's healthy input while a third is paused. add_equal is the control."""
from scenario import *


def isolate_other_input(p, variant):
    """A repartition of ingestor i must not stop ingestor k, which shares a stateful junction with it."""
    p.apply_nodes(i=define_ingestor(2), k=define_ingestor(2), u=define_junction("i", []), j=define_junction("u k", COUNTER), e=p.define_emitter("j"))
    p.call_node("u", "/pause")
    time.sleep(1)
    p.send_records()
    change = p.apply_nodes(**{"repartition": {"i": define_ingestor(3)}, "add": {"l": define_ingestor(1), "j": define_junction("u k l", COUNTER)}, "add_equal": {"l": define_ingestor(2), "j": define_junction("u k l", COUNTER)}}[variant])
    p.log.append(str({name: change.get(name) for name in ("scope", "instances", "warnings")}))
    p.send_records(ingestor="k", override=lambda n: {"meter": f"k{n % 10}"})
    time.sleep(7)
    p.log.append(str(p.cluster.send_request("GET", f"/v1/nodes/{p.name}.j")[1].get("error")))
    p.wait_for_rows(100)


run_scenarios([(isolate_other_input, v) for v in ("add_equal", "add", "repartition")])

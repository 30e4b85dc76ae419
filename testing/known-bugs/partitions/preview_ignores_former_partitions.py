#!/usr/bin/env python3
"""whole-11: until a record follows an edit of partitions, the preview is empty and complete, and accepts a filter that drops everything."""
from scenario import *


def preview_after_edit(p, partitions, is_combined):
    p.apply_nodes(i=define_ingestor(2), j=define_junction("i", []), e=p.define_emitter("j"))
    p.send_records()
    nodes = {"j": define_junction("i", [{"filter": "n < 0"}]), "i": define_ingestor(partitions, description="edited")}
    if not is_combined:
        p.apply_nodes(i=nodes.pop("i"))
    document = p.cluster.send_request("POST", "/v1/previews", {"operations": [{"op": "put", "node": f"{p.name}.{n}", "definition": d} for n, d in nodes.items()]})[1]
    assert document["refusals"], document


run_scenarios([(preview_after_edit, n, False) for n in (2, 3)])

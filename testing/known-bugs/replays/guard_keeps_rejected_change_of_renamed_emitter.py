#!/usr/bin/env python3
"""replay5-12: a guard does not revert a change whose records are all rejected, if it also renames the emitter. --control keeps the name."""
from pipeline import *


def run_case(pipeline):
    def create_records(_):
        return [{"meter": f"m{index}", "wh": index + 1} for index in range(50)]

    pipeline.sink.get_status = lambda path, records: 400 if any("extra" in record for record in records) else 200
    pipeline.apply_nodes(meters=define_ingestor(), clean=define_filter("meters", "wh > 0"), billing=pipeline.define_emitter("clean", onReject="deadLetter"))
    for _ in range(10):
        pipeline.cluster.send_records("north.meters", create_records(0))
    pipeline.sink.wait_for_ids("/north/billing", 500)
    renamed_from = {"renamedFrom": "billing"} if "--renamed-from" in sys.argv else {}
    rename = {} if IS_CONTROL else {"billing": None, "invoices": pipeline.define_emitter("clean", onReject="deadLetter", **renamed_from)}
    revision = pipeline.apply_nodes(properties={"guard": {"duration": "30s"}}, clean=define_junction(["meters"], [{"set": {"extra": 1}}]), **rename)
    guard = pipeline.wait_for_guard(revision, create_records)
    return guard["state"] != "reverted", f"guard_state={guard['state']}"


run_pipeline_case(run_case)

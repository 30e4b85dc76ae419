#!/usr/bin/env python3
"""whole-10: retention.complete is true although the former partitions have been deleted."""
from scenario import *


def replay_after_edits(p, retention, edit_count):
    define = lambda n: define_ingestor(2 + n % 2, **{"retention": retention} if retention else {})
    p.apply_nodes(i=define(0), j=define_junction("i", [{"filter": "false"}]), e=p.define_emitter("j"))
    for index in range(edit_count):
        p.send_records()
        p.apply_nodes(i=define(index + 1))
    p.send_records()
    p.apply_nodes(j=define_junction("i", []))
    time.sleep(12)
    for request in {"fromRevision": p.receipts[0]["revision"]}, {"fromTime": "2020-01-01T00:00:00Z"}:
        if p.replay_records(**request)[0] == 200:
            p.wait_for_rows(len(p.receipts))
        else:
            expect_equal("retention.complete after a refused replay", p.cluster.send_request("GET", f"/v1/nodes/{p.name}.i")[1]["retention"]["complete"], False)


run_scenarios([(replay_after_edits, *v) for v in ((None, 6), ("2s", 1), ("1h", 6))])

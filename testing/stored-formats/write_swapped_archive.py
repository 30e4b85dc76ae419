#!/usr/bin/env python3
"""Writes an archive with pipelines that a swap of streams has stopped, for StoredFormatTest.

Usage: write_swapped_archive.py PENSTOCK ARCHIVE, with the bin/penstock of release 0.4.0.
Its expected.json is as in write_unretired_archive.py.
"""

import time
from collections import Counter, defaultdict
from itertools import pairwise

from held_scenario import INGESTOR, SORT, build_emitter, build_window
from write_archive import Cluster
from write_unretired_archive import Edit, Json, apply_edit, build_junction, list_batch_requests, write_archive

NODES: dict[str, Json] = {
    "sorted": build_junction(SORT),
    "totals": build_junction(build_window("5m")),
    "spread": {"kind": "relay", "key": "key", "partitions": 2},
}
# By pipeline: the chain of each revision.
SCENARIOS = {
    "added-window": [["sorted", "spread"], ["spread", "totals", "sorted"], []],
    "added-sort": [["totals", "spread"], ["spread", "sorted", "totals"], []],
    "relay-last": [["spread", "sorted"], ["sorted", "totals", "spread"], []],
    "reverted": [["sorted", "spread"], ["spread", "totals", "sorted"], ["sorted", "spread"]],
    "removed-relay": [["totals", "spread"], ["spread", "sorted", "totals"], ["sorted", "totals"]],
    "moved-relay": [["spread", "totals"], ["totals", "sorted", "spread"], ["totals", "spread", "sorted"]],
    "swapped-again": [["spread", "sorted"], ["sorted", "totals", "spread"], ["spread", "totals", "sorted"]],
}


def build_edit(pipeline: str, old_chain: list[str], chain: list[str]) -> Edit:
    return {
        **dict.fromkeys(old_chain),
        "in": INGESTOR,
        **{name: {**NODES[name], "inputs": [source]} for source, name in pairwise(["in", *chain])},
        "out": build_emitter([chain[-1]], pipeline),
    }


def fill_cluster(cluster: Cluster) -> Json:
    sums: dict[str, Counter[str]] = defaultdict(Counter)
    for index in range(3):
        for name, chains in SCENARIOS.items():
            if chains[index]:
                apply_edit(cluster, f"{name}-{index}", name, build_edit(name, chains[index - 1] if index else [], chains[index]))
        for request in list_batch_requests(cluster, index, 1):
            cluster.call_api(request["path"], request["body"])
            sums[request["path"].split("/")[3].split(".")[0]].update(record["key"] for record in request["body"])
        # Every pipeline keeps a backlog, so no count says when it has stopped.
        time.sleep(3)
    return {"sums": sums, "requests": list_batch_requests(cluster, 3, 0) + list_batch_requests(cluster, 4, 0)}


if __name__ == "__main__":
    write_archive(fill_cluster)

#!/usr/bin/env python3
"""Writes an archive with unretired changes around chained windows and sorts, for StoredFormatTest.

Usage: write_unretired_archive.py PENSTOCK ARCHIVE, with the bin/penstock of release 0.3.0.
The archive's expected.json has the requests that continue it, and the sum that each sink must then have for each key.
"""

import json
import sys
import tempfile
import time
import zipfile
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from held_scenario import BATCH_MINUTES, COUNTER, INGESTOR, MAX_DURATION, SORT, build_emitter, build_window
from write_archive import Cluster, create_cluster

Json = dict[str, Any]
# A change, in which None deletes the node.
Edit = Mapping[str, Json | None]


def build_junction(steps: list[Json], *inputs: str) -> Json:
    return {"kind": "junction", "steps": steps, "inputs": list(inputs)}


def build_chain(first: list[Json], second: list[Json], *ingestors: str) -> Edit:
    return {
        **dict.fromkeys(ingestors, INGESTOR),
        "pre": build_junction(COUNTER, *ingestors),
        "first": build_junction(first, "pre"),
        "second": build_junction(second, "first"),
    }


def build_label(label: int, *inputs: str) -> Edit:
    return {"second": build_junction([{"set": {"label": str(label)}}], *inputs)}


WINDOW = build_window("5m")
REPLACE_INGESTOR = {"in": None, "next": INGESTOR, "pre": build_junction(COUNTER, "next")}
ADD_INGESTOR = {"other": INGESTOR, "pre": build_junction(COUNTER, "in", "other")}
REMOVE_INGESTOR = {"other": None, "pre": build_junction(COUNTER, "in")}
EXPLODED_SORT = [
    {"explode": {"values": "[time, time + duration('1s')]", "as": "copyTime"}},
    {"sort": {"time": "copyTime", "lateness": "10m", "idleTimeout": MAX_DURATION}},
]
# By pipeline: the paused node, the first change and the unretired one.
SCENARIOS: dict[str, tuple[str, Edit, Edit]] = {
    "replaced-sorts": ("pre", build_chain(SORT, SORT, "in"), REPLACE_INGESTOR),
    "replaced-windows": ("first", build_chain(WINDOW, WINDOW, "in"), REPLACE_INGESTOR),
    "added": ("pre", build_chain(WINDOW, SORT, "in"), ADD_INGESTOR),
    "removed": ("pre", build_chain(SORT, SORT, "in", "other"), REMOVE_INGESTOR),
    "reprocessed-window": ("out", {**build_chain(WINDOW, [], "in"), **build_label(1, "first")}, build_label(2, "first")),
    "reprocessed-junction": ("second", {**build_chain(SORT, [], "in"), **build_label(1, "first")}, build_label(2, "first")),
    "reprocessed-merge": (
        "out",
        {**build_chain(SORT, [], "in"), **build_label(1, "first", "in")},
        build_label(2, "first", "in"),
    ),
    "redirected": (
        "out",
        {**build_chain(WINDOW, SORT, "in"), "out": build_emitter(["second"], "former")},
        {"out": build_emitter(["second"], "redirected")},
    ),
    "copies": ("out", {"in": INGESTOR, "second": build_junction(EXPLODED_SORT, "in")}, {}),
    "rewired": (
        "out",
        {"in": INGESTOR, "copy": {"kind": "relay", "inputs": ["in"]}, **build_label(1, "in")},
        build_label(1, "in", "copy"),
    ),
}


def list_batch_requests(cluster: Cluster, batch_index: int, amount: int) -> list[Json]:
    requests = []
    for node in cluster.call_api("/v1/status")["nodes"]:
        if node["kind"] == "ingestor" and not node.get("removed"):
            minutes = range(batch_index * BATCH_MINUTES, (batch_index + 1) * BATCH_MINUTES)
            keys = "xy" if node["id"].endswith(".other") else "abcd"
            records = [{"key": key, "time": 1_700_000_000 + (minute ^ 1) * 60, "amount": amount} for minute in minutes for key in keys]
            requests.append({"path": f"/v1/ingestors/{node['id']}/records", "body": records})
    return requests


def apply_edit(cluster: Cluster, change_id: str, pipeline: str, edit: Edit) -> None:
    operations = [
        {"node": f"{pipeline}.{name}", **({"op": "put", "definition": node} if node else {"op": "delete"})}
        for name, node in edit.items()
    ]
    if operations:
        cluster.call_api("/v1/changes", {"id": change_id, "operations": operations, "allowReorder": True})


def fill_cluster(cluster: Cluster) -> Json:
    sums: dict[str, Counter[str]] = defaultdict(Counter)

    def send_batch(batch_index: int) -> None:
        for request in list_batch_requests(cluster, batch_index, 1):
            cluster.call_api(request["path"], request["body"])
            sums[request["path"].split("/")[3].split(".")[0]].update(record["key"] for record in request["body"])
        # Paused nodes keep a backlog, so no count says when the others have finished.
        time.sleep(3)

    for name, (_, first, _) in SCENARIOS.items():
        apply_edit(cluster, name + "-1", name, {"out": build_emitter(["second"], name), **first})
    send_batch(0)
    for name, (paused, _, _) in SCENARIOS.items():
        cluster.call_api(f"/v1/nodes/{name}.{paused}/pause", {})
    time.sleep(1)
    send_batch(1)
    for name, (_, _, edit) in SCENARIOS.items():
        apply_edit(cluster, name + "-2", name, edit)
    send_batch(2)
    resumes = [{"path": f"/v1/nodes/{name}.{paused}/resume", "body": {}} for name, (paused, _, _) in SCENARIOS.items()]
    return {"sums": sums, "requests": resumes + list_batch_requests(cluster, 3, 0) + list_batch_requests(cluster, 4, 0)}


def write_archive(fill: Callable[[Cluster], Json]) -> None:
    penstock, archive_path = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(penstock, Path(directory))
        try:
            create_cluster(cluster)
            expected = fill(cluster)
        finally:
            cluster.run_local("stop")
        with zipfile.ZipFile(archive_path, "x", zipfile.ZIP_DEFLATED) as archive:
            for file in sorted(Path(directory, "data").rglob("*")):
                if file.is_file():
                    archive.write(file, file.relative_to(Path(directory, "data")))
            archive.writestr("expected.json", json.dumps(expected))


if __name__ == "__main__":
    write_archive(fill_cluster)

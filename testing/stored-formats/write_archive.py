#!/usr/bin/env python3
"""Writes the data directories of a killed cluster and its backup to an archive, for StoredFormatTest.

Usage: write_archive.py PENSTOCK ARCHIVE, on Linux. PENSTOCK is the bin/penstock of a release.
The archive's expected.json has what that release answered, and what it delivered from the same files.
"""

import http.server
import json
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import zipfile
from collections import defaultdict
from pathlib import Path

import held_scenario

# The archive records addresses. On this host they cannot name the servers of other tests.
HOST = "127.0.0.2"
KEYS = ["a", "b", "c", "d"]
READING_COUNT = 10
BULK_REQUEST_COUNT = 32
SNAPSHOT_INTERVAL = 4096
DELIVERY_SECONDS = 45
EMITTER_INPUTS = ["in", "totals", "windows", "buffer", "bulk"]
# The maximum duration, so the stored state expires ten years after it is written.
MAX_DURATION = "3650d"

bodies_by_path = defaultdict(list)


class SinkHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        bodies_by_path[self.path[1:]].append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


class Cluster:
    def __init__(self, penstock, directory):
        self.penstock = penstock
        self.directory = directory

    def run_local(self, *arguments):
        subprocess.run([self.penstock, "local", *arguments, "--dir", self.directory], check=True)

    def run_command(self, *arguments):
        subprocess.run([self.penstock, *arguments, "--yes", "--cluster", self.directory], check=True)

    def call_api(self, path, body=None, method=None, headers=None):
        file = json.loads((self.directory / "cluster.json").read_text())
        request = urllib.request.Request(
            file["servers"][-1]["url"] + path,
            body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
            {"Authorization": "Bearer " + file["token"], "Content-Type": "application/json", **(headers or {})},
            method=method,
        )
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response)

    def apply_change(self, change_id, definitions, **options):
        operations = [{"op": "put", "node": "stored." + name, "definition": node} for name, node in definitions.items()]
        request = {"id": change_id, "operations": operations, **options}
        return {"request": request, "revision": self.call_api("/v1/changes", request)["revision"]}

    def send_records(self, ingestor, sequence, records):
        lines = "".join(json.dumps(record) + "\n" for record in records)
        headers = {
            "Content-Type": "application/x-ndjson",
            "Penstock-Producer-Id": "source",
            "Penstock-Sequence": str(sequence),
        }
        answer = self.call_api(f"/v1/ingestors/stored.{ingestor}/records?receipts=true", lines.encode(), None, headers)
        return {"sequence": sequence, "lines": lines, "receipts": answer["receipts"]}

    def wait_until_drained(self, names):
        deadline = time.monotonic() + 60
        for name in names:
            while (node := self.call_api("/v1/nodes/" + name))["backlogRecords"] or not node["backlogComplete"]:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"The backlog of node={name} remains")
                time.sleep(0.1)


def build_emitters(base_url):
    return {
        name + "-out": {"kind": "emitter", "inputs": [name], "sink": {"type": "http", "url": f"{base_url}/{name}"}}
        for name in EMITTER_INPUTS
    }


def build_checked_junction(factor):
    """Fails on the third reading of each key."""
    return {"kind": "junction", "inputs": ["in"], "steps": [{"set": {"ratio": f"{factor} / (sequence - 3)"}}]}


def build_graph(table):
    schema = {"key": "string", "sequence": "int"}
    totals = [
        {"deduplicate": {"fields": ["key", "sequence"], "within": MAX_DURATION}},
        {"lookup": {"table": table, "key": "key", "fields": {"tariff": "string"}}},
        {"state": {"total": {"initial": 0, "update": "state.total + sequence"}}},
        {"set": {"total": "state.total"}},
    ]
    window = {"time": "time", "size": "1h", "idleTimeout": MAX_DURATION, "aggregates": {"total": {"sum": "sequence"}}}
    return {
        "in": {"kind": "ingestor", "key": "key", "partitions": 2, "schema": {**schema, "time": "timestamp"}},
        "bulk": {"kind": "ingestor", "key": "key", "schema": {**schema, "padding": "string"}},
        "totals": {"kind": "junction", "inputs": ["in"], "steps": totals},
        "windows": {"kind": "junction", "inputs": ["in"], "steps": [{"window": window}]},
        "checked": build_checked_junction(100),
        "buffer": {"kind": "relay", "durability": "replicated", "inputs": ["checked"]},
        **build_emitters(f"http://{HOST}:1"),
    }


def create_cluster(cluster):
    cluster.run_local("start", "--servers", "3", "--controllers", "1")
    cluster.run_local("stop")
    for file in [cluster.directory / "cluster.json", *cluster.directory.glob("servers/*/server.yaml")]:
        text = file.read_text().replace("127.0.0.1", HOST)
        # A small budget gives a small write-ahead log, so the bulk backlog is spilled.
        file.write_text(text + ("diskBudgetMiB: 192\n" if file.parent.name.startswith("data") else ""))
    cluster.run_local("start")


def fill_cluster(cluster):
    """Returns the answers that the stored state must give again."""
    rows = "key,tariff\n" + "".join(f"{key},tariff-{key}\n" for key in KEYS)
    table = cluster.call_api("/v1/tables", rows.encode(), "PUT", {"Content-Type": "text/csv"})["table"]
    expected = {"changes": [cluster.apply_change("create", build_graph(table))]}
    expected["token"] = cluster.call_api("/v1/tokens", {"name": "stored", "role": "viewer"})["secret"]
    for index in range(SNAPSHOT_INTERVAL):
        cluster.call_api("/v1/nodes/stored.in-out/" + ("resume" if index % 2 else "pause"), {})
    for name in EMITTER_INPUTS:
        cluster.run_command("pause", f"stored.{name}-out")
    for sequence in range(1, READING_COUNT + 1):
        readings = [{"key": key, "sequence": sequence, "time": "2025-01-01T00:00:00Z"} for key in KEYS]
        expected["lastRequest"] = cluster.send_records("in", sequence, readings)
        if sequence == READING_COUNT // 2:
            expected["changes"].append(cluster.apply_change("edit", {"checked": build_checked_junction(1000)}))
    for sequence in range(1, BULK_REQUEST_COUNT + 1):
        records = [{"key": key, "sequence": sequence, "padding": f"{key}{sequence:03}" * 32_000} for key in KEYS]
        cluster.send_records("bulk", sequence, records)
    # One backlog is redirected by a change, and one by a command.
    moved = build_emitters(f"http://{HOST}:2")
    expected["changes"].append(cluster.apply_change("move-in", {"in-out": moved["in-out"]}, redirectBacklog=True))
    expected["changes"].append(cluster.apply_change("move-totals", {"totals-out": moved["totals-out"]}, redirectBacklog=False))
    cluster.run_command("backlog", "redirect", "--id-suffix=", "stored.totals-out")
    # Otherwise the test would compute the keyed state instead of reading it.
    cluster.wait_until_drained("stored." + name for name in ["totals", "windows", "checked", "buffer"])
    held_scenario.fill_cluster(cluster)
    expected["deadLetters"] = cluster.call_api("/v1/dead-letters?node=stored.checked")["records"]
    expected["graph"] = cluster.call_api("/v1/graph")
    return expected


def collect_backlogs(cluster):
    """Returns the rows that each emitter delivers."""
    sink = http.server.ThreadingHTTPServer(("127.0.0.1", 0), SinkHandler)
    threading.Thread(target=sink.serve_forever, daemon=True).start()
    emitters = build_emitters(f"http://127.0.0.1:{sink.server_port}")
    cluster.apply_change("redirect", emitters, redirectBacklog=False, keepWindows=True)
    for name in EMITTER_INPUTS:
        cluster.run_command("backlog", "redirect", "--id-suffix=", f"stored.{name}-out")
        cluster.run_command("resume", f"stored.{name}-out")
    cluster.wait_until_drained(f"stored.{name}-out" for name in EMITTER_INPUTS)
    return take_rows()


def take_rows():
    """Returns and forgets the rows that each path has received, without their padding."""
    rows_by_path = {
        name: [
            {field: value for field, value in json.loads(line).items() if field != "padding"}
            for line in b"".join(bodies).splitlines()
        ]
        for name, bodies in bodies_by_path.items()
    }
    bodies_by_path.clear()
    return rows_by_path


def collect_held_rows(cluster):
    """Returns the rows that the stored logs hold, and those that follow from further requests."""
    sink = http.server.ThreadingHTTPServer(held_scenario.SINK_ADDRESS, SinkHandler)
    threading.Thread(target=sink.serve_forever, daemon=True).start()
    # The emitters behind a paused junction keep a backlog, so no count says when the others have finished.
    time.sleep(DELIVERY_SECONDS)
    stored_rows = take_rows()
    requests = held_scenario.list_continuation_requests()
    held_scenario.send_requests(cluster, requests)
    time.sleep(DELIVERY_SECONDS)
    return {"storedRows": stored_rows, "requests": requests, "laterRows": take_rows()}


def main():
    penstock, archive_path = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory, zipfile.ZipFile(archive_path, "x", zipfile.ZIP_DEFLATED) as archive:
        cluster = Cluster(penstock, Path(directory))
        try:
            create_cluster(cluster)
            expected = fill_cluster(cluster)
            backup_path = Path(directory, "data", "cluster.backup")
            subprocess.run([penstock, "backup", backup_path, "--max-pause=5s", "--cluster", directory], check=True)
            cluster.run_local("stop")
            for file in sorted(Path(directory, "data").rglob("*")):
                if file.is_file():
                    archive.write(file, file.relative_to(Path(directory, "data")))
            cluster.run_local("start")
            expected["backlogs"] = collect_backlogs(cluster)
            expected["held"] = collect_held_rows(cluster)
            archive.writestr("expected.json", json.dumps(expected, indent=1))
        finally:
            cluster.run_local("stop")


if __name__ == "__main__":
    main()

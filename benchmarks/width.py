#!/usr/bin/env python3
"""Times the commands and recovery paths of a local cluster, at one size and at ten times that size.

Usage: benchmarks/width.py [RECORD_COUNT]. It prints one line of seconds for each path.
"""

import contextlib
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path
from urllib.parse import urlsplit

PENSTOCK = str(Path(__file__).resolve().parent.parent / "bin" / "penstock")
FORMATS = ["json", "csv", "binary", "avro", "influx"]
SCHEMA = {
    "feeder": "string",
    "time": "timestamp",
    "phase": "int",
    "amperes": "double",
    "angle": "double",
    "tap": "int?",
    "closed": "bool",
    "remark": "string?",
}
TIMEOUT_SECONDS = 300
results = {}
requests_by_path = {}


class Sink(http.server.BaseHTTPRequestHandler):
    """Keeps every request, so that each format's output can be sent as input."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        requests_by_path.setdefault(self.path, []).append((self.headers["Content-Type"], body))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


@contextlib.contextmanager
def measure_seconds(name):
    start = time.monotonic()
    yield
    results.setdefault(name, []).append(time.monotonic() - start)


def run_command(*arguments):
    subprocess.run([PENSTOCK, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"The condition was not met: timeoutSeconds={TIMEOUT_SECONDS}")
        time.sleep(0.01)


def read_cluster():
    return json.loads(Path("cluster/cluster.json").read_text())


def call_api(method, path, body=None, content_type="application/json"):
    cluster = read_cluster()
    server = next(server for server in cluster["servers"] if server["name"] == "data-1")
    headers = {"Authorization": "Bearer " + cluster["token"], "Content-Type": content_type}
    with contextlib.closing(http.client.HTTPConnection(urlsplit(server["url"]).netloc)) as api:
        api.request(method, path, body, headers)
        response = api.getresponse()
        text = response.read()
    if response.status != 200:
        raise RuntimeError(f"{method} {path} failed: status={response.status}, body={text[:300]}")
    return json.loads(text)


def write_records(path, record_count):
    """Writes CSV with skewed keys, doubles of 17 digits, nulls, quotes and non-ASCII text."""
    generator = random.Random(record_count)
    remarks = ["", "", "", "geschätzt", '"fuse, phase ""B"""', "réenclenchement"]
    with open(path, "w", encoding="utf-8") as file:
        file.write(",".join(SCHEMA) + "\n")
        for number in range(record_count):
            if number % 100 == 0:
                moment = (datetime(2031, 5, 1) + timedelta(seconds=number / 100)).isoformat()
            file.write(
                f"Süd-{int(5000 ** generator.random())},{moment}+02:00,{number % 3},"
                f"{generator.random() * 400:.2f},{generator.random() * 360 - 180},"
                f"{number % 17 or ''},{number % 5 > 0},{generator.choice(remarks)}\n"
            )


def write_graph(pipeline, sink_port):
    ingestor = {"kind": "ingestor", "key": "feeder", "schema": SCHEMA, "maxBacklog": "8GiB"}
    nodes = {"in": ingestor, "copy": ingestor}
    for name in [*FORMATS, "held"]:
        nodes[name] = {
            "kind": "emitter",
            "inputs": ["copy" if name == "held" else "in"],
            "format": "binary" if name == "held" else name,
            **({"tags": []} if name == "influx" else {}),
            "sink": {"type": "http", "url": f"http://127.0.0.1:{sink_port}/{name}"},
        }
    Path("graph.json").write_text(json.dumps({"pipelines": {pipeline: {"nodes": nodes}}}))


def measure_format(pipeline, name, record_count):
    """Drains a paused emitter's backlog, and posts its requests again on four connections."""
    node_path = f"/v1/nodes/{pipeline}.{name}"
    with measure_seconds(f"{name} out"):
        call_api("POST", node_path + "/resume", "{}")
        wait_until(lambda: call_api("GET", node_path)["backlogRecords"] == 0)

    def post_request(request):
        path = f"/v1/ingestors/{pipeline}.copy/records"
        return call_api("POST", path, request[1], request[0])["accepted"]

    with measure_seconds(f"{name} in"), ThreadPoolExecutor(4) as pool:
        accepted_count = sum(pool.map(post_request, requests_by_path.pop("/" + name)))
    if accepted_count != record_count:
        raise RuntimeError(f"format={name}, accepted={accepted_count}, expected={record_count}")


def measure_recovery():
    run_command("local", "stop", "--dir", "cluster")
    with measure_seconds("restart"):
        run_command("local", "start", "--dir", "cluster")
    server = read_cluster()["servers"][-1]
    os.kill(server["pid"], signal.SIGKILL)
    wait_until(lambda: call_api("GET", "/v1/cluster")["servers"][-1]["state"] != "up")
    shutil.rmtree(server["dataDirectory"])
    with measure_seconds("rebuild"):
        run_command("local", "start", "--dir", "cluster")


def measure_size(record_count, sink_port):
    pipeline = f"p{record_count}"
    write_graph(pipeline, sink_port)
    with measure_seconds("apply"):
        run_command("apply", "--yes", "-f", "graph.json")
    for name in [*FORMATS, "held"]:
        call_api("POST", f"/v1/nodes/{pipeline}.{name}/pause", "{}")
    write_records("records.csv", record_count)
    with measure_seconds("send"):
        run_command("send", pipeline + ".in", "records.csv", "--state-dir", "state")
    for name in FORMATS:
        measure_format(pipeline, name, record_count)
    with measure_seconds("replay"):
        run_command("replay", pipeline + ".json", "--from-revision=1", "--rate=10000000", "--yes")
    requests_by_path.clear()
    measure_recovery()


def measure_start_up(pipeline):
    write_records("small.csv", 10)
    commands = {
        "--version": ["--version"],
        "validate": ["validate", "-f", "graph.json"],
        "status": ["status"],
        "plan": ["plan", "-f", "graph.json"],
        "send 10": ["send", pipeline + ".copy", "small.csv", "--again", "--state-dir", "state"],
    }
    for name, arguments in commands.items():
        for _ in range(3):
            with measure_seconds(name):
                run_command(*arguments)
        results[name] = [statistics.median(results[name])]


def main():
    record_count = int(sys.argv[1]) if len(sys.argv) > 1 else 300_000
    sink = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Sink)
    threading.Thread(target=sink.serve_forever, daemon=True).start()
    run_command("--version")
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["PENSTOCK_CLUSTER"] = "cluster/cluster.json"
        try:
            with measure_seconds("local start"):
                run_command("local", "start", "--dir", "cluster")
            measure_size(record_count, sink.server_port)
            measure_start_up(f"p{record_count}")
            measure_size(10 * record_count, sink.server_port)
        finally:
            run_command("local", "stop", "--dir", "cluster")
            for name, seconds in results.items():
                print(f"{name:12}", *(f"{value:6.2f}" for value in seconds))


if __name__ == "__main__":
    main()

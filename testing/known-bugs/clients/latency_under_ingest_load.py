#!/usr/bin/env python3
"""A request must take at most 250 ms longer while an ingestor is busy.

With --handover, its own ingestor is replaced and has 100,000 producers. Otherwise another one has large uploads for a full partition.
"""
import http.client
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from harness import Cluster, Sink, run_main

INGESTOR = {"kind": "ingestor", "key": "meter", "schema": {"meter": "string", "note": "string?"}}
RECORD = b'{"meter":"m"}\n'
THREAD_COUNT = 40


def send_requests(cluster, ingestor, body, producer_ids):
    """Posts the body once as each producer, whatever the outcome."""
    connection = http.client.HTTPConnection(cluster.data_servers[0]["url"].removeprefix("http://"), timeout=30)
    for producer_id in producer_ids:
        try:
            connection.request("POST", f"/v1/ingestors/{ingestor}/records", body, {
                "Authorization": "Bearer " + cluster.token, "Content-Type": "application/x-ndjson",
                "Penstock-Producer-Id": f"site-{producer_id}", "Penstock-Sequence": "0"})
            connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            connection.close()
    connection.close()


def measure_latency(cluster):
    start = time.monotonic()
    send_requests(cluster, "probe.in", RECORD, [start])
    return time.monotonic() - start


def check_promise():
    # After an interruption the cluster stops first, so that the pending requests fail quickly.
    with ThreadPoolExecutor(THREAD_COUNT) as pool, Cluster(1, 3) as cluster:
        cluster.apply_nodes({"probe.in": INGESTOR})
        baseline = min(measure_latency(cluster) for _ in range(50))
        if "--handover" in sys.argv:
            list(pool.map(lambda first: send_requests(cluster, "probe.in", RECORD, range(first, 100_000, THREAD_COUNT)), range(THREAD_COUNT)))
            operations = [{"op": "delete", "node": "probe.in"}, {"op": "put", "node": "probe.in", "definition": {**INGESTOR, "partitions": 8}}]
            load = pool.submit(cluster.send_request, "POST", "/v1/changes", json.dumps({"id": "replacement", "operations": operations}))
        else:
            cluster.apply_nodes({
                "full.in": {**INGESTOR, "partitions": 32, "maxBacklog": "32MiB"},
                "full.out": {"kind": "emitter", "inputs": ["in"], "sink": {"type": "http", "url": Sink().url + "/full"}}})
            cluster.run_command("pause", "full.out", "--yes")
            body = (json.dumps({"meter": "m", "note": "x" * 1000}) + "\n").encode() * 30_000
            load = pool.submit(send_requests, cluster, "full.in", body, range(20))
        delay = 0
        while not load.done():
            delay = max(delay, measure_latency(cluster) - baseline)
            time.sleep(0.01)
        print(f"added delay: {delay:.2f} s; outcome of the load: {str(load.result())[:20]}")
        return delay > 0.25


run_main(check_promise)

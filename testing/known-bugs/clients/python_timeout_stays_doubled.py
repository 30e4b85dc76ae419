#!/usr/bin/env python3
"""A new request of the Python producer must leave a paused server after `request_timeout_seconds`.

An earlier request timed out four times, while all gateways were paused, and then succeeded. --control omits that.
The gateways are two data servers without a primary.
"""
import json
import os
import signal
import sys
import threading
import time
from harness import IS_CONTROL, ROOT, Cluster, Sink, run_main

sys.path.insert(0, os.path.join(ROOT, "clients", "python"))
sys.dont_write_bytecode = True
import penstock

TIMEOUT_SECONDS = 0.5


def check_promise():
    with Cluster(1, 3) as cluster:
        cluster.create_pipeline("p", {"meter": "string"}, Sink(), server="data-1")
        gateways, path = cluster.data_servers[1:], cluster.get_path("gateways.json")
        with open(cluster.cluster_file) as source, open(path, "w") as target:
            json.dump({**json.load(source), "servers": gateways}, target)

        def signal_servers(servers, number):
            for server in servers:
                os.kill(server["pid"], number)

        with penstock.Producer(penstock.Cluster.from_file(path), "p.in", request_timeout_seconds=TIMEOUT_SECONDS) as producer:
            producer.send_records([{"meter": "m"}])
            if not IS_CONTROL:
                signal_servers(gateways, signal.SIGSTOP)
                threading.Timer(9, signal_servers, [gateways, signal.SIGCONT]).start()
            durations = []
            for gateway in gateways:
                for _ in range(50):
                    producer.send_records([{"meter": "m"}])
                    time.sleep(0.1)
                signal_servers([gateway], signal.SIGSTOP)
                try:
                    start = time.monotonic()
                    producer.send_records([{"meter": "m"}])
                    durations.append(round(time.monotonic() - start, 1))
                finally:
                    signal_servers([gateway], signal.SIGCONT)
        print(f"seconds per request with one gateway paused: {durations}, request_timeout_seconds={TIMEOUT_SECONDS}")
        return max(durations) > 12 * TIMEOUT_SECONDS


run_main(check_promise)

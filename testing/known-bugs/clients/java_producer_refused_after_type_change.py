#!/usr/bin/env python3
"""A running Java producer must accept a record that fits the active schema. A field changes from int to timestamp.

The value is a Long of epoch nanoseconds, which fits both types. --control changes the field to double.
"""
import json
import subprocess
import time
from harness import IS_CONTROL, Cluster, Sink, run_main


def check_promise():
    with Cluster(1, 1) as cluster:
        sink = Sink()
        cluster.create_pipeline("p", {"meter": "string", "time": "int"}, sink)
        with subprocess.Popen(cluster.get_java_command("RecordSender.java") + [cluster.cluster_file, "p.in"], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            def send_record():
                print(json.dumps({"meter": "m", "time": 1772472600 * 10**9}), file=process.stdin, flush=True)
                return process.stdout.readline().strip()

            if not (outcome := send_record()).startswith("accepted"):
                raise RuntimeError(f"The first record failed: outcome={outcome}")
            cluster.create_pipeline("p", {"meter": "string", "time": "double" if IS_CONTROL else "timestamp"}, sink)
            time.sleep(6)
            outcomes = [send_record() for _ in range(4)]
        print(outcomes)
        return any(outcome.startswith("refused") for outcome in outcomes)


run_main(check_promise)

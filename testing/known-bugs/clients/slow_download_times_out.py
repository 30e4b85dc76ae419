#!/usr/bin/env python3
"""`export` must finish over a link on which its response takes 18 s with steady progress. --control takes 5 s."""
import time
from harness import IS_CONTROL, Cluster, Sink, run_main
from http_proxy import HttpProxy


def check_promise():
    with Cluster(1, 1) as cluster:
        sink = Sink()
        for index in range(40):
            cluster.create_pipeline(f"p{index}", {"meter": "string", **{f"register_{n}": "double?" for n in range(150)}}, sink)
        proxy = HttpProxy(cluster)
        size_bytes = len(cluster.send_request("GET", "/v1/graph")[1])
        proxy.bytes_per_second = size_bytes / (5 if IS_CONTROL else 18)
        start = time.monotonic()
        exit_code, output = cluster.run_command("export", "--cluster", proxy.cluster_file)
        print(f"size_bytes={size_bytes}, exit_code={exit_code} after {time.monotonic() - start:.0f} s: {output[:150]}")
        return exit_code != 0 and "timed out" in output


run_main(check_promise)

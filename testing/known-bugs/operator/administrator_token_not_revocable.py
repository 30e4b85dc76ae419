#!/usr/bin/env python3
"""The administrator token of the cluster file must be revocable, like any other token."""
from harness import *


def run_case():
    with Cluster(1) as cluster:
        name = cluster.get_document("/v1/identity")["name"]
        print(cluster.send_request("DELETE", "/v1/tokens/" + name))
        return not wait_until(lambda: cluster.send_request("GET", "/v1/status")[0] == 401, 3)


run_main(run_case)

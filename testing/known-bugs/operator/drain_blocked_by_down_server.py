#!/usr/bin/env python3
"""While the only server of one zone is down, the drain of a server in another zone never finishes.

--control drains at once, before the stopped server has been down for 30 s.
"""
from harness import *
from server_control import *


def run_scenario():
    with Cluster(4) as cluster:
        cluster.apply_pipelines({"north": {"meters": define_ingestor(partitions=16)}})
        kill_servers(cluster, ["data-3"])
        time.sleep(0 if IS_CONTROL else 32)
        cluster.run_checked("admin", "drain", "data-1", "--yes")
        is_drained = wait_until(lambda: "data-1" not in list_replicas(cluster, "north.meters"), 15)
        log_message("replica sets that still have data-1:",
                    [instance["replicas"] for instance in get_instances(cluster, "north.meters") if "data-1" in instance["replicas"]])
        return not is_drained


run_main(run_scenario)

#!/usr/bin/env python3
"""After a partition moves to a new replica, `replay` finds no record, although two replicas hold them all.

--control moves the partition to one of its followers.
"""
from harness import *
from server_control import *


def move_partition(cluster, server):
    cluster.run_checked("admin", "move", "north.meters", server, "--yes")
    require_condition(lambda: get_instances(cluster, "north.meters")[0]["primary"] == server, "the move to " + server)


def run_scenario():
    sink = Sink()

    def define_graph(condition):
        return {"north": {"meters": define_ingestor(), "clean": define_junction(["meters"], [{"filter": condition}]),
                          "billing": define_emitter(["clean"], sink.get_url("/billing"))}}

    with Cluster(4) as cluster:
        cluster.apply_pipelines(define_graph("v < 0"))
        ids = set()
        for value in range(50):
            ids.update(cluster.send_records("north.meters", [{"k": uuid.uuid4().hex * 4, "v": value} for _ in range(1000)]))
        cluster.apply_pipelines(define_graph("v >= 0"))
        time.sleep(3)
        instance = get_instances(cluster, "north.meters")[0]
        # data-1 and data-4 share a zone, so data-2 and data-3 hold a replica throughout.
        follower = next(name for name in ("data-2", "data-3") if name != instance["primary"])
        spare = next(name for name in ("data-1", "data-4") if name not in instance["replicas"])
        move_partition(cluster, follower if IS_CONTROL else spare)
        cluster.run_logged("replay", "north.billing", "--from-revision", 1, "--yes")
        delivered_count = len(ids & sink.get_ids("/billing"))
        log_message(f"acknowledged={len(ids)} replayed={delivered_count}")
        if delivered_count < len(ids):
            move_partition(cluster, follower)
            cluster.run_logged("replay", "north.billing", "--from-revision", 1, "--yes")
        return delivered_count < len(ids)


run_main(run_scenario)

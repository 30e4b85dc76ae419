#!/usr/bin/env python3
"""After the documented removal of a server, no revision that pins a node to it can be restored.

--control omits `admin decommission`.
"""
from harness import *
from server_control import *


def run_scenario():
    sink = Sink()
    with Cluster(4) as cluster:
        emitter = define_emitter(["north.meters"], sink.get_url("/billing"))
        revision = cluster.apply_pipelines({"north": {"meters": define_ingestor()},
                                            "finance": {"billing": {**emitter, "server": "data-4"}}})
        cluster.run_checked("admin", "drain", "data-4", "--yes")
        require_condition(lambda: not any(value for name, value in get_server_status(cluster, "data-4").items()
                                          if name.startswith(("primar", "replica"))), "the drain of data-4")
        kill_servers(cluster, ["data-4"])
        if not IS_CONTROL:
            cluster.run_logged("admin", "decommission", "data-4", "--yes")
        cluster.apply_pipelines({"finance": {"billing": emitter}})
        return cluster.run_logged("rollback", revision, "--yes").returncode != 0


run_main(run_scenario)

#!/usr/bin/env python3
"""A drain never finishes if the chosen new replica lacks disk space, although another server has space.

--control leaves the disk budget of data-5 at its default.
"""
from harness import *
from server_control import *


def run_scenario():
    sink = Sink()
    with Cluster(5) as cluster:
        if not IS_CONTROL:
            with open(os.path.join(cluster.cluster_directory, "servers", "data-5", "server.yaml"), "a") as file:
                file.write("\ndiskBudgetMiB: 128\n")
        start_servers(cluster, ["data-5"])
        for name in ("data-4", "data-5"):
            cluster.run_checked("admin", "drain", name, "--yes")
        cluster.apply_pipelines({"north": {"meters": define_ingestor({"k": "string", "padding": "string"}),
                                           "billing": define_emitter(["meters"], sink.get_url("/billing"))}})
        cluster.run_checked("pause", "north.billing", "--yes")
        for _ in range(200):
            cluster.send_records("north.meters", [{"k": "a", "padding": os.urandom(50_000).hex()} for _ in range(10)])
        for name in ("data-4", "data-5"):
            cluster.run_checked("admin", "undrain", name, "--yes")
        cluster.run_checked("admin", "drain", "data-2", "--yes")

        def is_drained():
            return "data-2" not in list_replicas(cluster, "north.meters")

        if wait_until(is_drained, 40):
            return False
        log_message("after 40 s:", [get_server_status(cluster, name)["state"] for name in ("data-4", "data-5")])
        cluster.run_checked("admin", "drain", "data-5", "--yes")
        log_message("finished after data-5 is drained too:", wait_until(is_drained, 30))
        return True


run_main(run_scenario)

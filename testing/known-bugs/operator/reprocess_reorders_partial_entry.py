#!/usr/bin/env python3
"""`backlog reprocess` without --allow-reorder delivers a key's earlier records after later, acknowledged ones.

The sink fails after the first request of one log entry. --control omits `reprocess`.
"""
from harness import *


def run_scenario():
    records, is_recovered = [], threading.Event()
    sink = Sink()

    class Handler(sink.server.RequestHandlerClass):
        def do_POST(self):
            lines = self.rfile.read(int(self.headers["Content-Length"])).splitlines()
            is_accepted = is_recovered.is_set() or not records
            if is_accepted:
                records.extend(map(json.loads, lines))
            self.send_response(200 if is_accepted else 503)
            self.send_header("Content-Length", "0")
            self.end_headers()

    sink.server.RequestHandlerClass = Handler
    emitter = define_emitter(["clean"], sink.get_url("/billing"))
    emitter["sink"]["maxRequestBytes"] = "1KiB"

    def define_graph(condition):
        return {"north": {"meters": define_ingestor(), "clean": define_junction(["meters"], [{"filter": condition}]), "billing": emitter}}

    with Cluster(1) as cluster:
        cluster.apply_pipelines(define_graph("v % 2 == 0"))
        cluster.send_records("north.meters", [{"k": "m", "v": value} for value in range(100)])
        require_condition(lambda: records, "the first request", 10)
        cluster.apply_pipelines(define_graph("true"), "--preview-timeout=0")
        if not IS_CONTROL:
            cluster.run_logged("backlog", "reprocess", "north.billing", "--yes")
        is_recovered.set()
        require_condition(lambda: any(record["v"] == 98 for record in records), "the delivery of v=98")
        values = list(dict.fromkeys(record["v"] for record in records))
        log_message(f"first_deliveries={values[:24]}")
        return values != sorted(values)


run_main(run_scenario)

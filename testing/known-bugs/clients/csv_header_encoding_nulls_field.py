#!/usr/bin/env python3
"""A CSV header in Latin-1 or with a decomposed accent must fill its field or be refused. --control uses composed UTF-8."""
from harness import IS_CONTROL, Cluster, Sink, run_main, wait_until


def check_promise():
    sink = Sink()
    with Cluster(1, 1) as cluster:
        cluster.create_pipeline("p", {"meter": "string", "temp\u00e9rature": "double?"}, sink)
        text = "meter,temp\u00e9rature\nm1,21.5\n"
        bodies = [text.encode()] if IS_CONTROL else [text.encode("latin-1"), text.replace("\u00e9", "e\u0301").encode()]
        statuses = [cluster.send_request("POST", "/v1/ingestors/p.in/records?ignoreUnknown=true", body, {"Content-Type": "text/csv"})[0] for body in bodies]
        if not wait_until(lambda: len(sink.get_records("p")) == statuses.count(200), 20):
            raise RuntimeError(f"Not every accepted record arrived: statuses={statuses}")
        values = [record["temp\u00e9rature"] for record in sink.get_records("p")]
        print(f"statuses: {statuses}, values: {values}")
        return None in values


run_main(check_promise)

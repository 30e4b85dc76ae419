#!/usr/bin/env python3
"""With `column.FIELD=PATH`, only PATH may fill the field. --control gives the field a name that the input lacks."""
from harness import IS_CONTROL, Cluster, Sink, run_main, wait_until


def check_promise():
    sink = Sink()
    with Cluster(1, 1) as cluster:
        field = "reading" if IS_CONTROL else "energy"
        cluster.create_pipeline("p", {"meter": "string", field: "double?"}, sink)
        cases = [("energy.total", '{"meter":"a","energy":{"total":2}}'), ("net", '{"meter":"b","energy":9,"net":2}'), ("net", '{"meter":"c","energy":9}')]
        for path, body in cases:
            print(cluster.send_request("POST", f"/v1/ingestors/p.in/records?ignoreUnknown=true&column.{field}={path}", body))
        wait_until(lambda: any(record["meter"] == "c" for record in sink.get_records("p")), 20)
        values = {record["meter"]: record[field] for record in sink.get_records("p")}
        print("values:", values)
        return values != {"a": 2, "b": 2, "c": None}


run_main(check_promise)

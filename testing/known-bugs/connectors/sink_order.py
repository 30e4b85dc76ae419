#!/usr/bin/env python3
"""A key's first deliveries at one sink must be in send order."""
from harness import *

RECORD_COUNT = 100
INGESTOR = {"kind": "ingestor", "key": "meter", "schema": {"meter": "string", "number": "int"}}


def send_readings(cluster, numbers):
    cluster.send_records("p.in", [{"meter": "m1", "number": number} for number in numbers])


def send_across_address_edit(cluster):
    unavailable_hosts = {"127.0.0.1"}
    sink = HttpSink(lambda handler, _: (503, "") if handler.headers["Host"].split(":")[0] in unavailable_hosts else None)
    emitter = {"kind": "emitter", "inputs": ["in"], "sink": sink.definition}
    cluster.commit_change({"p.in": INGESTOR, "p.out": emitter})
    send_readings(cluster, range(RECORD_COUNT // 2))
    cluster.commit_change({"p.out": {**emitter, "sink": sink.start_listener("127.0.0.2")}})
    send_readings(cluster, range(RECORD_COUNT // 2, RECORD_COUNT))
    wait_until(lambda: sink.records, 10)
    unavailable_hosts.clear()
    return sink


def main():
    sink = send_across_address_edit(Cluster(1))

    def list_first_deliveries():
        return list(dict.fromkeys(record["number"] for record in list(sink.records)))

    require(wait_until(lambda: len(list_first_deliveries()) == RECORD_COUNT, 90), f"Expected {RECORD_COUNT} records")
    numbers = list_first_deliveries()
    print(f"inversions={[pair for pair in zip(numbers, numbers[1:]) if pair[0] > pair[1]]} (expected none)")
    return numbers != sorted(numbers)


run_main(main)

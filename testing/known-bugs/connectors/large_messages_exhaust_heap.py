#!/usr/bin/env python3
"""One message for each of 150 Kafka sources must not halt their server. It has 8 MB, or 80 KB with --control."""
from harness import *


def main():
    cluster, broker, sink = Cluster(1), Kafka(), HttpSink()
    schema = {"meter": "int", "n": "int", "note": "string"}
    source = {"type": "kafka", "brokers": [broker.address], "topics": ["in"]}
    broker.create_topic("in", 1, {"max.message.bytes": "10000000"})
    nodes = {}
    for index in range(150):
        nodes[f"p{index}.in"] = {"kind": "ingestor", "key": "meter", "format": "csv", "schema": schema, "source": source}
        nodes[f"p{index}.out"] = {"kind": "emitter", "inputs": ["in"], "sink": sink.definition}
    cluster.commit_change(nodes)
    broker.produce_messages("in", 0, [b"meter,n,note\n0,0,a\n"])
    require(wait_until(lambda: len(sink.records) >= 150, 180), "Expected a record from each of 150 sources")
    rows = b"".join(b"1,%d,%s\n" % (n, os.urandom(4000).hex().encode()) for n in range(10 if IS_CONTROL else 1000))
    broker.produce_messages("in", 0, [b"meter,n,note\n" + rows])
    return wait_until(lambda: "OutOfMemoryError" in cluster.read_log("data-1"), 60, 0.5)


run_main(main)

#!/usr/bin/env python3
"""One message for each of 150 Kafka sources at maxBacklog must not halt their server. It has 8 MB, or 80 KB with --control."""
from harness import *


def main():
    cluster, broker, sink = Cluster(1), Kafka(), HttpSink(lambda *_: (503, ""))
    schema = {"meter": "int", "n": "int", "note": "string"}
    source = {"type": "kafka", "brokers": [broker.address], "topics": ["in"]}
    broker.create_topic("in", 1, {"max.message.bytes": "10000000"})
    nodes = {}
    for index in range(150):
        nodes[f"p{index}.in"] = {"kind": "ingestor", "key": "meter", "format": "csv", "schema": schema, "source": source, "maxBacklog": "1MiB"}
        nodes[f"p{index}.out"] = {"kind": "emitter", "inputs": ["in"], "sink": sink.definition}
    cluster.commit_change(nodes)
    for meter, row_count in enumerate((150, 10 if IS_CONTROL else 1000)):
        rows = b"".join(b"%d,%d,%s\n" % (meter, n, os.urandom(4000).hex().encode()) for n in range(row_count))
        broker.produce_messages("in", 0, [b"meter,n,note\n" + rows])
    return wait_until(lambda: "OutOfMemoryError" in cluster.read_log("data-1"), 180, 0.5)


run_main(main)

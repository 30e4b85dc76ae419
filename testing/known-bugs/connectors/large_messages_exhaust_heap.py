#!/usr/bin/env python3
"""One message for each of 40 sources must not halt their server. It decodes to 40 MB, or 0.4 MB with --control."""
from harness import *


def main():
    cluster, broker, sink = Cluster(1), Mosquitto(), HttpSink(lambda *_: (503, ""))
    schema = {"meter": "int", "n": "int"} | {f"r{index}": "double?" for index in range(0 if IS_CONTROL else 200)}
    source = {"type": "mqtt", "address": broker.address, "topics": ["in"], "identity": ["meter", "n"]}
    nodes = {}
    for index in range(40):
        nodes[f"p{index}.in"] = {"kind": "ingestor", "key": "meter", "format": "csv", "schema": schema, "source": source}
        nodes[f"p{index}.out"] = {"kind": "emitter", "inputs": ["in"], "sink": sink.definition}
    cluster.commit_change(nodes)
    require(wait_until(lambda: broker.count_subscriptions("in") == 40, 60), "Expected 40 subscriptions")
    MqttClient(broker.port).publish_messages([("in", b"meter,n\n" + b"".join(b"1,%d\n" % n for n in range(25_000)))])
    return wait_until(lambda: "OutOfMemoryError" in cluster.read_log("data-1"), 20, 0.5)


run_main(main)

#!/usr/bin/env python3
"""A restored MQTT source must report a session that was lost before its removal had finished. It has version 3.1.1, or 5 with --control."""
from harness import *


def main():
    cluster, broker, sink = Cluster(1), Mosquitto(), HttpSink()
    ingestor = {"kind": "ingestor", "key": "k", "schema": {"k": "string"}}
    source = {"type": "mqtt", "address": broker.address, "topics": ["in"], "identity": ["k"], "version": "5" if IS_CONTROL else "3.1.1"}

    def add_source(subscription_count):
        cluster.commit_change({"p.in": ingestor | {"source": source}, "p.out": {"kind": "emitter", "inputs": ["in"], "sink": sink.definition}})
        require(wait_until(lambda: broker.count_subscriptions("in") >= subscription_count, 60), "No subscription")

    add_source(1)
    MqttClient(broker.port).publish_messages([("in", {"k": "a"})])
    require(wait_until(lambda: sink.records, 60), "No record has arrived")
    broker.process.kill()
    broker.process.wait()
    cluster.commit_change({"p.in": ingestor})
    broker.start()
    require(wait_until(lambda: "penstock.p.in disconnected" in open(f"{DIRECTORY}/mosquitto-{broker.port}.log").read(), 60),
            "The removed source has not connected")
    add_source(2)
    return not wait_until(lambda: cluster.list_dead_letters("p.in"), 10, 0.5)


run_main(main)

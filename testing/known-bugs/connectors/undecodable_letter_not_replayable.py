#!/usr/bin/env python3
"""An ingestor's undecodable message must be replayable once its schema accepts the message."""
from harness import *


def main():
    broker, cluster, sink = Mosquitto(), Cluster(1), HttpSink()
    ingestor = {"kind": "ingestor", "key": "meter", "schema": {"meter": "string"},
                "source": {"type": "mqtt", "address": broker.address, "topics": ["readings"], "identity": ["meter"]}}
    cluster.commit_change({"p.in": ingestor, "p.out": {"kind": "emitter", "inputs": ["in"], "sink": sink.definition}})
    require(wait_until(lambda: broker.count_subscriptions("readings"), 60), "The source did not subscribe")
    MqttClient(broker.port).publish_messages([("readings", {"meter": "m1", "firmware": "2.0"})])
    require(wait_until(lambda: cluster.list_dead_letters("p.in"), 60), "The ingestor has no dead letter")
    cluster.commit_change({"p.in": {**ingestor, "schema": {"meter": "string", "firmware": "string?"}}})
    print(cluster.run_command("dead-letters", "replay", "p.in", "--yes"))
    return not wait_until(lambda: sink.records, 3)


run_main(main)

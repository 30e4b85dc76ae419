#!/usr/bin/env python3
"""An MQTT sink must not reject a large record on a topic that it may write and not read. It has version 3.1.1, or 5 with --control."""
from harness import *


def main():
    with open(DIRECTORY + "/rules", "w") as file:
        file.write("topic write out/#\ntopic read out/a\n")
    cluster, broker = Cluster(1), Mosquitto(f"acl_file {DIRECTORY}/rules\nlog_type debug\n")
    sink = {"type": "mqtt", "address": broker.address, "topic": "out/{key}", "allowNoSubscriber": True, "version": "5" if IS_CONTROL else "3.1.1"}
    cluster.commit_change({"p.in": {"kind": "ingestor", "key": "k", "schema": {"k": "string", "note": "string"}},
                           "p.out": {"kind": "emitter", "inputs": ["in"], "onReject": "deadLetter", "sink": sink}})
    cluster.send_records("p.in", [{"k": "a", "note": ""}, {"k": "b", "note": "x" * 2000}])
    require(wait_until(lambda: "'out/b'" in open(f"{DIRECTORY}/mosquitto-{broker.port}.log").read(), 60), "No message has topic=out/b")
    return wait_until(lambda: cluster.list_dead_letters("p.out"), 20, 0.5)


run_main(main)

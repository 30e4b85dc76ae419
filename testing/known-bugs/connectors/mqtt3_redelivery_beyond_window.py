#!/usr/bin/env python3
"""connectors-106: redeliveries to an MQTT 3.1.1 source must keep their ids, also if there are more than max_inflight_messages.

Bursts of 500 readings go to a source with identity [meter], and the broker restarts cleanly after each fourth. --kill kills the Penstock server instead.
--control uses MQTT 5.
"""
from harness import *
import collections

ROUND_COUNT, BURST_SIZE = 6, 500


def main() -> bool:
    cluster, sink = Cluster(1), HttpSink()
    broker = Mosquitto(f'max_queued_messages 0\npersistence true\npersistence_location {DIRECTORY}/\n')
    nodes = {'p.in': {'kind': 'ingestor', 'key': 'meter', 'schema': {'meter': 'string', 'n': 'int'}, 'source': {
        'type': 'mqtt', 'address': broker.address, 'version': '5' if IS_CONTROL else '3.1.1', 'topics': ['d'], 'identity': ['meter'],
        'redelivery': 'drop'}}}
    cluster.commit_change(nodes | {'p.out': {'kind': 'emitter', 'inputs': ['in'], 'sink': sink.definition}})
    require(wait_until(lambda: broker.count_subscriptions('d'), 60), 'No subscription')
    sent_count = 0
    for _ in range(ROUND_COUNT):
        client = MqttClient(broker.port)
        for _ in range(4):
            client.publish_messages([('d', {'meter': f'm{n % 11}', 'n': n}) for n in range(sent_count, sent_count + BURST_SIZE)])
            sent_count += BURST_SIZE
        if '--kill' in sys.argv:
            cluster.signal_server('data-1', signal.SIGKILL)
            require(wait_until(lambda: not cluster.is_running('data-1'), 30), 'data-1 is still running')
            cluster.restart_server('data-1')
        else:
            broker.process.terminate()
            broker.process.wait()
            broker.start()
        require(wait_until(lambda: len({record['n'] for record in list(sink.records)}) == sent_count, 60), 'Readings are missing')
        time.sleep(3)
    ids = collections.defaultdict(set)
    for record in sink.records:
        ids[record['n']].add(record['_id'])
    repeated_count = sum(len(values) > 1 for values in ids.values())
    print(f'{repeated_count} of {sent_count} readings have several ids')
    return repeated_count > 0


run_main(main)

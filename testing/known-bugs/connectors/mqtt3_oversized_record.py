#!/usr/bin/env python3
"""A record that is too large for an MQTT broker must become a dead letter under onReject: deadLetter.

The first of 100 records is sent alone. It exceeds Mosquitto's max_packet_size at one broker, and its message_size_limit at another. The sink has
version 3.1.1, or 5 with --control.
"""
from harness import *


def collect_numbers(subscriber, numbers):
    try:
        while True:
            numbers.add(json.loads(subscriber.read_message()[1])['n'])
    except ConnectionError:
        pass


def main():
    cluster, has_bug = Cluster(1), False
    for pipeline, setting in (('a', 'max_packet_size'), ('b', 'message_size_limit')):
        broker, numbers = Mosquitto(f'{setting} 5000\n'), set()
        subscriber = MqttClient(broker.port)
        subscriber.subscribe_filter('readings')
        require(wait_until(lambda: broker.count_subscriptions('readings'), 10), 'No subscription')
        threading.Thread(target=collect_numbers, args=(subscriber, numbers), daemon=True).start()
        cluster.commit_change({
            pipeline + '.in': {'kind': 'ingestor', 'key': 'meter', 'schema': {'meter': 'string', 'n': 'int', 'note': 'string'}},
            pipeline + '.out': {'kind': 'emitter', 'inputs': ['in'], 'onReject': 'deadLetter', 'sink': {
                'type': 'mqtt', 'address': broker.address, 'topic': 'readings', 'version': '5' if IS_CONTROL else '3.1.1'}}})
        cluster.send_records(pipeline + '.in', [{'meter': 'm1', 'n': 0, 'note': 'x' * 6000}])
        wait_until(lambda: cluster.list_dead_letters(pipeline + '.out'), 3, 0.5)
        cluster.send_records(pipeline + '.in', [{'meter': 'm1', 'n': n, 'note': ''} for n in range(1, 100)])
        is_complete = wait_until(lambda: len(numbers) + len(cluster.list_dead_letters(pipeline + '.out')) == 100, 8, 0.5)
        node = cluster.get_node(pipeline + '.out')
        print(f'{setting}: delivered {len(numbers)} of 100,', {name: node.get(name) for name in ('error', 'warning', 'deadLetterCount')})
        has_bug |= not is_complete
    return has_bug


run_main(main)

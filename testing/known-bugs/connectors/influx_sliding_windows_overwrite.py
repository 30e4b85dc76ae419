#!/usr/bin/env python3
"""Every complete window must be a point of its own in InfluxDB.

One meter sends hourly readings to a window with size=2h and slide=15m. --control omits slide.
"""
from harness import *


def main():
    cluster, influx, sink = Cluster(1), Influx(), HttpSink()
    window = {'time': 'time', 'size': '2h', 'aggregates': {'energy': {'sum': 'kwh'}}, **({} if IS_CONTROL else {'slide': '15m'})}
    cluster.commit_change({
        'p.in': {'kind': 'ingestor', 'key': 'meter', 'schema': {'meter': 'string', 'time': 'timestamp', 'kwh': 'double'}},
        'p.sum': {'kind': 'junction', 'inputs': ['in'], 'steps': [{'window': window}]},
        'p.json': {'kind': 'emitter', 'inputs': ['sum'], 'sink': sink.definition},
        'p.points': {'kind': 'emitter', 'inputs': ['sum'], 'format': 'influx', 'sink': influx.create_sink('grid')}})
    cluster.send_records('p.in', [{'meter': 'm1', 'time': f'2026-03-02T{hour:02}:00:00Z', 'kwh': hour + 1} for hour in range(24)])
    require(wait_until(lambda: len(sink.records) == (11 if IS_CONTROL else 92), 30), f'Unexpected window count={len(sink.records)}')
    list_points = lambda: influx.run_query('grid', 'SELECT * FROM penstock')
    require(wait_until(lambda: sink.records[-1]['_id'] in {point['_id'] for point in list_points()}, 30), 'The last window is not in InfluxDB')
    require(not any(record['partial'] for record in sink.records), 'Expected only complete windows')
    node, points = cluster.get_node('p.points'), list_points()
    print('emitter:', {name: node.get(name) for name in ('error', 'warning', 'deadLetterCount')})
    print(f'complete windows: {len(sink.records)}, points in InfluxDB: {len(points)}')
    return len(points) < len(sink.records)


run_main(main)

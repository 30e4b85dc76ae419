# Sums the readings of meters for each feeder and quarter of an hour.
pipelines:
  grid:
    nodes:
      meters:
        kind: ingestor
        key: meter
        partitions: 4
        schema: {meter: string, time: timestamp, wh: int}
      enrich:
        kind: junction
        inputs: [meters]
        steps:
          - lookup: {table: topology.csv, key: meter, fields: {feeder: string}}
      byFeeder: # A meter without a feeder gives a dead letter here.
        kind: relay
        inputs: [enrich]
        key: feeder
        partitions: 2
      totals:
        kind: junction
        inputs: [byFeeder]
        steps:
          - drop: [meter]
          - window: {time: time, size: 15m, lateness: 1m, aggregates: {wh: {sum: wh}}}
      planning:
        kind: emitter
        inputs: [totals]
        sink: {type: http, url: "http://127.0.0.1:9000/feeders"}

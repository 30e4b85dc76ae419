# The loss of each feeder: the energy that the substation feeds into it, minus that of its meters.
# topology.csv has a row for each period of a meter, so a read that arrives after a switching
# operation counts for the feeder that supplied it.
pipelines:
  grid:
    nodes:
      meters:
        kind: ingestor
        key: meter
        partitions: 4
        schema: {meter: string, time: timestamp, wh: int}
      substation:
        kind: ingestor
        key: feeder
        schema: {feeder: string, time: timestamp, feedWh: int}
      enrich:
        kind: junction
        inputs: [meters]
        steps:
          - lookup:
              table: topology.csv
              key: meter
              asOf: time
              validFrom: since
              fields: {transformer: string, feeder: string}
              onMissing: fail
      byFeeder: {kind: relay, inputs: [enrich], key: feeder}
      byTransformer: {kind: relay, inputs: [enrich], key: transformer, partitions: 2}
      losses:
        kind: junction
        inputs: [byFeeder, substation]
        steps:
          - window:
              time: time
              size: 15m
              lateness: 2h
              onChange: keep # A new topology does not split the open windows.
              aggregates: {meterWh: {sum: wh}, feedWh: {sum: feedWh}}
          - set: {lossWh: feedWh - meterWh}
          - drop: [meter, transformer, time, wh]
      loads:
        kind: junction
        inputs: [byTransformer]
        steps:
          - window: {time: time, size: 15m, lateness: 2h, onChange: keep, aggregates: {wh: {sum: wh}}}
          - drop: [meter, time]
      lossReport:
        kind: emitter
        inputs: [losses]
        sink: {type: http, url: "http://127.0.0.1:9000/losses"}
      loadReport:
        kind: emitter
        inputs: [loads]
        sink: {type: http, url: "http://127.0.0.1:9000/transformers"}

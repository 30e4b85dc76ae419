# Aggregates by feeder and by transformer. Each reading is the energy of the 15 minutes from its time.
pipelines:
  grid:
    nodes:
      meters:
        kind: ingestor
        key: meter
        partitions: 4
        schema: {meter: string, time: timestamp, wh: int}
      locate:
        kind: junction
        inputs: [meters]
        steps:
          - lookup: {table: meters.csv, key: meter, fields: {feeder: string}, onMissing: fail}
          - drop: [meter]
      by-feeder: {kind: relay, inputs: [locate], key: feeder, partitions: 2}

      load:
        kind: junction
        description: The load of each feeder.
        inputs: [by-feeder]
        steps:
          - window: {time: time, size: 15m, lateness: 1m, aggregates: {wh: {sum: wh}}}
          - set: {kw: wh * 4 / 1000.0}
      load-out: {kind: emitter, inputs: [load], sink: {type: http, url: "http://127.0.0.1:9000/load"}}

      substation:
        kind: ingestor
        key: feeder
        schema: {feeder: string, time: timestamp, suppliedWh: int}
      loss:
        kind: junction
        description: What the substation supplied to each feeder, minus what its meters measured.
        inputs: [by-feeder, substation]
        steps:
          - window:
              time: time
              size: 15m
              lateness: 1m
              aggregates: {wh: {sum: wh}, suppliedWh: {sum: suppliedWh}}
          - set: {lossWh: "suppliedWh != null && wh != null ? suppliedWh - wh : null"}
      loss-out: {kind: emitter, inputs: [loss], sink: {type: http, url: "http://127.0.0.1:9000/loss"}}

      daily:
        kind: junction
        description: Each feeder's total for a local day of 23, 24 or 25 hours.
        inputs: [by-feeder]
        steps:
          - window: {time: time, size: 1d, timeZone: Europe/Paris, lateness: 1h, aggregates: {wh: {sum: wh}}}
      daily-out: {kind: emitter, inputs: [daily], sink: {type: http, url: "http://127.0.0.1:9000/daily"}}

  outages:
    nodes:
      gasps:
        kind: ingestor
        description: The message that a meter sends as it loses power.
        key: meter
        partitions: 2
        schema: {meter: string, time: timestamp}
      locate:
        kind: junction
        inputs: [gasps]
        steps:
          - lookup: {table: meters.csv, key: meter, fields: {transformer: string}, onMissing: fail}
      by-transformer: {kind: relay, inputs: [locate], key: transformer}
      detect:
        kind: junction
        description: Passes each last gasp that is the third of its transformer within 60 s.
        inputs: [by-transformer]
        steps:
          - deduplicate: {fields: [meter], within: 60s}
          - sort: {time: time, lateness: 5s}
          - state:
              latest: {initial: null, update: time}
              second: {initial: null, type: timestamp, update: state.latest}
              third: {initial: null, type: timestamp, update: state.second}
          - filter: state.third != null && time - state.third <= duration("60s")
      alarms: {kind: emitter, inputs: [detect], sink: {type: http, url: "http://127.0.0.1:9000/outages"}}

# Turns register reads into quarter-hour consumption and daily totals. Gaps are estimated, and a
# meter that backfills within three days corrects both tables. tables.sql creates them.
pipelines:
  billing:
    nodes:
      reads:
        kind: ingestor
        key: meter
        partitions: 2
        schema: {meter: string, time: timestamp, register: int}
      intervals:
        kind: junction
        inputs: [reads]
        steps:
          - resample: {time: time, every: 15m, counter: register, rollover: 100000000, as: wh, correctFor: 3d}
          - drop: [time, register]
      daily:
        kind: junction
        inputs: [intervals]
        steps:
          - window: {time: intervalStart, size: 1d, correctFor: 3d, aggregates: {wh: {sum: change}}}
          - drop: [intervalStart, intervalEnd, estimated, change, recordCount]
      intervalTable:
        kind: emitter
        inputs: [intervals]
        sink:
          type: postgres
          address: "127.0.0.1:5432"
          database: billing
          username: penstock
          table: intervals
          upsertKey: [meter, intervalStart]
      dailyTable:
        kind: emitter
        inputs: [daily]
        sink:
          type: postgres
          address: "127.0.0.1:5432"
          database: billing
          username: penstock
          table: daily
          upsertKey: [meter, windowStart]

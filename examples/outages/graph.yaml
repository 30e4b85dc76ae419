# Two ways to notice an outage: a meter stops sending heartbeats, or several meters of one feeder
# send their last gasp at about the same time. Neither raises a false alert when the graph changes.
pipelines:
  outages:
    nodes:
      heartbeats:
        kind: ingestor
        key: meter
        partitions: 4
        schema: {meter: string, time: timestamp}
      silence:
        kind: junction
        inputs: [heartbeats]
        steps:
          - silence: {after: 10m}
      meterAlerts:
        kind: emitter
        inputs: ["silence:silent", "silence:restored"]
        sink: {type: http, url: "http://127.0.0.1:9000/meters"}
      gasps:
        kind: ingestor
        key: meter
        partitions: 4
        schema: {meter: string, feeder: string, time: timestamp}
      byFeeder: {kind: relay, inputs: [gasps], key: feeder}
      sessions:
        kind: junction
        inputs: [byFeeder]
        steps:
          - window: {time: time, gap: 30s, lateness: 10s, aggregates: {meters: {countDistinct: meter}}}
          - filter: meters >= 3
          - drop: [meter, time]
      feederAlerts:
        kind: emitter
        inputs: ["sessions:default"]
        sink: {type: http, url: "http://127.0.0.1:9000/feeders"}

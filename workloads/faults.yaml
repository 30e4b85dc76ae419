# Every shape, protocol and kind of change, under random faults and stalled sinks.
name: faults
warmup: 5s
duration: 120s
drainTimeout: 60s
cluster: {servers: 5}
graph:
  pipelines: 33
  partitionRate: 3000
  shapes: [stateful, diamond, fanIn, replicated, failing, deep, deduplicate, explode, window, buffered, simple,
           statefulChain, statefulDiamond, windowDiamond, lookup]
  hubConsumers: 20
  hubShare: 0.005
load: {rate: 50000, sites: 100, sendInterval: 20ms, maxNoteBytes: 100, httpShare: 0.1}
sinks:
  formats: [json, csv, binary]
  httpShare: 0.3
  rejectingShare: 0.3
  stalls: [{at: 40%, duration: 20%, share: 0.2}]
changes:
  count: 300
  at: 8%
  kinds: [filter, reroute, format, addConsumer, twelveOperations, removeConsumer, rollback, moveSink, hub, invalid,
          rewire, table]
faults:
  - {at: 15%, every: 12s, action: random, target: random, duration: 2s}
recording: {retention: 2m}

# The run from which bin/penstock creates the servers' ahead-of-time cache: some of every kind of work.
name: training
warmup: 1s
duration: 2s
processes: {threads: 1}
graph:
  pipelines: 6
  partitionRate: 500
  shapes: [simple, statefulDiamond, fanIn, failing, windowDiamond, lookup]
load: {rate: 3000, sites: 12, sendInterval: 25ms, httpShare: 0.3}
sinks: {formats: [json, csv, binary], httpShare: 0.3}
changes:
  count: 16
  at: 0s
  kinds: [filter, reroute, format, addConsumer, twelveOperations, removeConsumer, rollback, repartition]

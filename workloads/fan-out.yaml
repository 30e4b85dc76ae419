# One relay delivers 40,000 outputs/s to 400 consumers, some of them slow or stalled, beside eight ordinary pipelines.
# Half of the changes edit one consumer, and half the junction above the relay.
name: fan-out
warmup: 20s
duration: 120s
graph: {pipelines: 8, rateSkew: 0, shapes: [simple, buffered, stateful, diamond], hubConsumers: 400, hubShare: 0.022}
load: {rate: 5000, sites: 45, sendInterval: 20ms, keys: 45000}
sinks:
  formats: [json, binary, csv, json]
  httpShare: 0.25
  slowShare: 0.05
  stalls: [{at: 10%, duration: 40%, share: 0.025}]
changes: {count: 60, at: 25%, kinds: [hub]}
recording: {slot: 50ms}

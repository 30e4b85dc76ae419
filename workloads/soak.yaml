# An hour of changes and faults that shows whether resources and latency stay flat.
extends: faults
name: soak
warmup: 20s
duration: 60m
graph:
  pipelines: 28
  # The shape deduplicate is left out, because its state grows for a day by design.
  shapes: [stateful, diamond, statefulChain, fanIn, statefulDiamond, replicated, failing, windowDiamond, deep, explode,
           window, lookup, buffered, simple]
load: {rate: 20000, keys: 20000}
sinks:
  stalls: [{at: 10%, duration: 30s, share: 0.2}, {at: 45%, duration: 30s, share: 0.2}, {at: 75%, duration: 30s, share: 0.2}]
changes: {count: 3600, at: 10s}
# A restart would hide a leak, so five of the eight servers are only ever paused.
faults:
  - {at: 5s, every: 100s, action: collect, duration: 0s}
  - {at: 40s, every: 200s, action: random, target: data-1, duration: 2s}
  - {at: 75s, every: 100s, action: pause, target: random, duration: 2s}
  - {at: 140s, every: 400s, action: random, target: data-2, duration: 2s}
  - {at: 340s, every: 400s, action: random, target: control-1, duration: 2s}
recording: {slot: 100ms, digestInterval: 30s}

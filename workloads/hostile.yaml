# Ordinary pipelines and changes, beside a generator of pipelines that are as costly as the documented limits allow.
name: hostile
warmup: 20s
duration: 8m
drainTimeout: 2m
graph:
  pipelines: 12
  rateSkew: 0
  shapes: [simple, buffered, stateful, diamond, failing, lookup, replicated, deduplicate]
load: {rate: 3000, sites: 24, sendInterval: 20ms, keys: 24000}
sinks: {formats: [json, binary], httpShare: 0.25}
changes: {count: 60, at: 20s}
hostile:
  kinds: [explode, regex, chain, diamonds, hugeRegex, lookupVersions, unboundedState, deadSinks, partitions, producerIds,
    deadLetters, macros, slidingWindows]

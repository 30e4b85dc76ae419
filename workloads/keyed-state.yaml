# `single` with a running total and a count for each of 8M uniform keys, and a killed junction primary.
# Servers need -Xmx4g. Compare with --set load.keys=10000, and with --set 'graph.shapes=[buffered]' --set 'faults=[]'.
extends: single
name: keyed-state
warmup: 30s
duration: 20s
cluster: {controllers: 1}
graph: {shapes: [stateful]}
load: {rate: 1000000, keys: 8000000, keySkew: 0}
changes: {count: 16}
faults:
  - {at: 85%, action: kill, target: "node:bench0.totals", duration: 3s}

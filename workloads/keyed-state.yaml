# `single` with a running total for each of 8M uniform keys, and a killed junction primary.
# Servers need -Xmx4g. Compare with --set load.keys=10000, and with --set 'graph.shapes=[buffered]' --set 'faults=[]'.
extends: single
name: keyed-state
cluster: {controllers: 1}
graph: {shapes: [runningTotal]}
load: {rate: 1000000, keys: 8000000, keySkew: 0, preloadKeys: true} # every key has state after 13 s
changes: {count: 20, at: 0s} # 1.5 s apart, so windows with and without a change alternate
faults:
  - {at: 90%, action: kill, target: "node:bench0.totals", duration: 4s}

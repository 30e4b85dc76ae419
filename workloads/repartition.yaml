# A running total for each of 8M skewed keys, whose pipeline goes from 1 to 16 to 4 partitions under load.
# Servers need -Xmx4g.
extends: keyed-state
name: repartition
warmup: 30s
load: {rate: 500000, keySkew: 1}
changes: {count: 2, at: 25%, kinds: [repartition]}
faults: []

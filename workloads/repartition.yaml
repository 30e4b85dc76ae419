# A running total for each of 8M skewed keys, whose pipeline goes from 1 to 8 to 2 partitions under load.
# Servers need -Xmx4g. For the rate of 8 partitions, use 8 data servers and
# --set changes.count=0 --set load.rate=RATE --set graph.partitionRate=RATE/8.
extends: keyed-state
name: repartition
load: {rate: 500000, keySkew: 1}
changes: {count: 2, at: 30%, kinds: [repartition]}
faults: []

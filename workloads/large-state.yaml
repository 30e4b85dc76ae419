# A running total for each of 21M skewed keys: ten times what servers with -Xmx256m keep in memory.
# Compare with -Xmx3g, where nothing spills. Each server needs about 2 GB of disk.
extends: keyed-state
name: large-state
warmup: 90s
duration: 20s
load: {rate: 300000, keys: 21000000, keySkew: 1} # every key has state before the warm-up ends
changes: {count: 2}

# A running total for each of 24M skewed keys: ten times what servers with -Xmx256m keep in memory.
# Compare with -Xmx4g, where nothing spills.
extends: keyed-state
name: large-state
warmup: 80s
load: {rate: 400000, keys: 24000000, keySkew: 1} # every key has state after 65 s
changes: {count: 10}

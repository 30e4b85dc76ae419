# Readings are re-keyed from meter to feeder and summed, and a primary of the keyed relay is killed.
# For the cost of the shuffle, vary graph.partitionRate and graph.relayPartitions with --set 'faults=[]'.
extends: single
name: feeder-totals
cluster: {controllers: 1}
graph: {shapes: [rekeyedTotal], partitionRate: 125000, relayPartitions: 4}
load: {rate: 500000}
faults:
  - {at: 80%, action: kill, target: "node:bench0.byFeeder", duration: 4s}

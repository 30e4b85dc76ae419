# redwater, in which a tenth of the pipelines also aggregate by feeder. Each site is one feeder.
extends: redwater.yaml
name: redwater-feeders
graph:
  shapes: [buffered, simple, deep, simple, diamond, stateful, feeders, fanIn, simple, failing]

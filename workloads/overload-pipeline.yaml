# eighth, while one pipeline with one partition is offered 5M readings/s, far more than a two-core server accepts.
extends: eighth.yaml
name: overload-pipeline
duration: 120s
load:
  overloads: [{at: 30s, duration: 60s, factor: 500, pipeline: 3}]
changes: {count: 100, at: 15s}

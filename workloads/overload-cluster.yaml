# eighth at 12 times its rate, which measures the capacity, and then at 36 times, with a paused server in the middle.
# Finally only the ten busiest pipelines are overloaded, which measures the latency of the small ones.
extends: eighth.yaml
name: overload-cluster
duration: 220s
drainTimeout: 2m
load:
  overloads:
    - {at: 20s, duration: 20s, factor: 12}
    - {at: 70s, duration: 60s, factor: 36}
    - {at: 170s, duration: 30s, factor: 64, pipeline: 0, pipelineCount: 10}
changes: {count: 100, at: 10s}
# On several machines, declare the pause instead: --set 'faults=[{at: 95s, duration: 15s, action: external}]'
faults: [{at: 95s, action: pause, target: primary, duration: 10s}]

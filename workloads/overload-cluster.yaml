# eighth at 12 times its rate, which measures the capacity, and then at 36 times, with a paused server in the middle.
extends: eighth.yaml
name: overload-cluster
duration: 160s
drainTimeout: 2m
load:
  overloads: [{at: 20s, duration: 20s, factor: 12}, {at: 70s, duration: 60s, factor: 36}]
changes: {count: 100, at: 10s}
# On several machines, declare the pause instead: --set 'faults=[{at: 95s, duration: 15s, action: external}]'
faults: [{at: 95s, action: pause, target: primary, duration: 10s}]

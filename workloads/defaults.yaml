# Every workload starts from these values. A file may name another in `extends`.
# A duration is 500ms, 30s, 2m, or a percentage of `duration`. Every `at` counts from the end of the warm-up.
name: unnamed
seed: 1
warmup: 10s                # checked but not measured; the rate rises over its first half
duration: 30s
drainTimeout: 30s          # after the load, give up when nothing has progressed for this long
cluster:                   # the local cluster, if --cluster is not given
  servers: 3
  controllers: 3
processes:
  sources: 1               # on this machine; with --role, --shard gives the counts
  sinks: 1
  threads: 2               # in each process, for each of sending, I/O and checking
graph:
  prefix: bench            # of the pipelines' names
  pipelines: 1
  rateSkew: 0.7            # the Zipf exponent of the pipelines' rates
  partitionRate: 500000    # an ingestor gets one partition for each this many readings/s
  # Assigned to the pipelines in turn: simple, buffered, replicated, deep, diamond, fanIn, runningTotal, stateful, failing,
  # deduplicate, explode, window, lookup, and three that combine these steps with replicated relays: statefulChain,
  # statefulDiamond, windowDiamond. rekeyed has a relay with another key, and rekeyedTotal a running total behind it.
  shapes: [simple]
  relayDepth: 1            # consecutive relays after the ingestor, in every shape but simple
  relayPartitions: 4       # of the relay in rekeyed and rekeyedTotal
  hubConsumers: 0          # if positive, one more pipeline has a relay with this many emitters
  hubShare: 0.0005         # that pipeline's share of the rate
load:
  rate: 10000              # readings/s, over all sites
  sites: 16                # connections
  sendInterval: 10ms
  fastSites: 0             # spread evenly over the pipelines
  fastSendInterval: 16.667ms
  keys: 40000              # split evenly over the sites
  keySkew: 1.0             # the Zipf exponent within a site
  preloadKeys: false       # true: each site first sends one reading for each of its keys
  maxNoteBytes: 0          # a quarter of the readings carry a text of up to this size
  format: json             # json, csv or binary
  httpShare: 0             # of the sites; the others use the native protocol
  siteTokens: false        # whether each site sends with its own token, bound to its value of `site`
  bursts: []               # {at, duration, factor}: the rate is multiplied
  # {at, duration, factor, pipeline, pipelineCount}, in order: a burst beyond capacity, of all pipelines or of pipelineCount
  # (default 1) from the index pipeline on; 0 is the busiest. Sites discard what they have not sent by its end.
  overloads: []
  outages: []              # {at, duration, share}: sites disconnect, then reconnect and backfill
sinks:
  formats: [json]
  httpShare: 0             # of the emitters; the others use the native protocol
  rejectingShare: 0        # of the HTTP sinks: they reject 1 reading in 1,009, under onReject: deadLetter
  delay: 0ms               # before each acknowledgement
  slowShare: 0             # of the sinks: they wait for slowDelay instead, and their latency is reported apart
  slowDelay: 500ms
  stalls: []               # {at, duration, share}: sinks withhold acknowledgements
changes:
  count: 0                 # at even intervals from `at` to the end
  at: 25%                  # the period before it is the baseline of the stall and of P9
  # Submitted in turn. Also: moveSink, hub (edits the hub or one of its consumers), invalid (must be refused),
  # rewire (gives a junction another input), table (replaces a lookup table), repartition (to 16, 4 and 1 partitions in turn).
  kinds: [filter, reroute, format, addConsumer, twelveOperations, removeConsumer, rollback]
# {at, action, target, duration, disk, every}
#   action: kill, terminate, pause, random, or external (only declares a fault that something else injects);
#     throttle lets the server run for `percent` (15) of the time; slowDisk adds `delay` (1s) to each sync of its logs;
#     packetLoss drops `percent` (15) of its packets with peers and sources, and needs root, nft and ss;
#     collect runs a full garbage collection on every server and samples its resources
#   target: primary (of the busiest ingestor), leader, random, a server's name, node:ID for that node's primary,
#     or zone for all servers in the leader's zone
#   disk: same, empty or restored
faults: []
hostile:                   # costly pipelines beside the load, one at a time
  # Each once, in random order, and then again: explode, regex, chain, diamonds, hugeRegex, lookupVersions, unboundedState,
  # deadSinks, partitions, producerIds, deadLetters, macros, slidingWindows.
  kinds: []
  at: 20s                  # the period before it is the baseline of P12
  hold: 15s                # how long each is fed before it is reverted or deleted
  interval: 3s             # from the release of one to the next
  scale: 1                 # multiplies their sizes; at most 1
recording:
  slot: 20ms               # one latency maximum for each flow and slot
  digestInterval: 5s       # one digest for each flow, revision and interval
  retention: 30s           # how long a sink can compare a duplicate with its first delivery
  perRecord: false         # true shows expected and delivered records in violations; for low rates only

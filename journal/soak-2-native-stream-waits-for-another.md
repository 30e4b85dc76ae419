# soak-2: an emitter waits for the stalled stream of another at its native address

The soak test reported a delay, and an independent test reduced it: after a filter edit, an emitter delivered nothing while the sink withheld the
acknowledgements of another emitter.

**Cause.** An order group is an address, and a segment waited for the predecessors of all flows in it. A native or S3 sink orders each emitter
separately.

**Fix.** At such a sink, `PredecessorFinder` looks for siblings only among flows with the same emitter id, and `FlowRenderer` lists only the
predecessors with the same node key or id. The second also covers a replaced ingestor. A group for each emitter was rejected, because a rename would
move a continuing flow to another group.

**Test.** `EmitterStreamTest`.

**Cost.** One slice item of predecessors for each waiting emitter of such a sink, instead of one for its address.

**Why no generator reached it.** The simulated sinks had no stream for each emitter. They can now have the scheme `native`, in scripted tests only.

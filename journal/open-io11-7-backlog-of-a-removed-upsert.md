# io11-7: a removed emitter's backlog loses its own column

An independent test of the connectors replaced an upserting emitter that had a backlog by one with other fields and `schema: public`. The backlog was skipped as older, and its column stayed null.

`SharedRows` marks fields only among the emitters of the current graph. The other spelling is another destination, so the new emitter does not wait for that backlog.

No fix was attempted. The control state would have to add the marks to the stored sinks of removed and moved emitters too.

`PostgresSharedRowTest.setsAFieldFromTheBacklogOfARemovedEmitter` is the expected failure.

# operator-60: a re-added emitter gave its literal headers to a backlog from 0.2.0

An independent test of the fix of leads-8 received values in kWh under the header of their successor in Wh. That fix replaced the
removed emitter's whole sink, which is the only place that has the headers of a logic from 0.2.0.

The removed emitter now keeps its headers as `formerHeaders`, as in an edit, and its own `formerFields`. It gets neither from its
successor. The rules for line protocol are in the node version, which the change never touched.

Cost: as after an edit, a wrong literal header stays with the backlog.

Open: an emitter that moves to another URL and back overwrites its stored sink in the same way.

Tests: `ReplacedEmitterTest.retainsTheLiteralHeadersOfARemovedEmitter`, and the expected failure
`retainsTheLiteralHeadersOfAnEmitterThatReturnsToItsSink`.

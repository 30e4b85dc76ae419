# operator-60: a re-added emitter gave its literal headers to a backlog from 0.2.0

An independent test of the fix of leads-8 received values in kWh under the header of their successor in Wh. That fix replaced the
removed emitter's whole sink, which is the only place that has the headers of a logic from 0.2.0.

The removed emitter now keeps its headers as `formerHeaders`, as in an edit, and its own `formerFields`. It gets neither from its
successor. The rules for line protocol are in the node version, which the change never touched. An emitter that moved to another
URL and back overwrote its stored sink in the same way, and now keeps the former headers too.

Cost: as after an edit, a wrong literal header stays with the backlog.

Tests: `ReplacedEmitterTest.retainsTheLiteralHeadersOfARemovedEmitter` and
`retainsTheLiteralHeadersOfAnEmitterThatReturnsToItsSink`.

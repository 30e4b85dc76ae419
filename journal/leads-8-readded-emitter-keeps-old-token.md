# leads-8: an emitter that was deleted and added with a new token stalled behind its backlog

An independent test found it. Sink settings belong to a node's identity, so the removed emitter kept retrying with the old token, and
the new one waited for it to keep the order.

From feature level 2, a change gives an emitter's sink settings to the removed emitters with the same id and destination too.

Test: `ReplacedEmitterTest.givesARemovedEmitterTheSinkSettingsOfItsSuccessor`.

**Cost.** It needs feature level 2.

# connectors-31: the first header edit of an emitter from 0.2.0 reached its backlog

**Found.** An independent test of the fix of history-8, across an upgrade.

**Cause.** Such an emitter's stored logic has no headers, so its records got the current ones.

**Fix.** The edit that replaces that logic stores the former headers with the sink, and deliveries without headers of their own
use them.

**Cost.** One more property in the stored sink, until its destination changes. A server of 0.2.0 ignores it.

**Test.** `ConnectorScopeTest.retainsTheHeadersOfAStoredLogicThatLacksThem` and
`HttpSinkTest.sendsTheFormerHeadersWithADeliveryThatHasNone`.

# K9: a new address for the same sink let new records overtake the backlog

An independent check of recorded histories changed `127.0.0.1` to `localhost` while a backlog waited. Destinations were compared as text.

Addresses that certainly lead to one sink now form a [shared sink](K4-emitters-of-one-sink.md): lists with a common broker, and
spellings of one host and port. New records of a key then wait for its backlog, which is the cost.

The general case has no fix. If the old address does not answer, nothing tells a renamed system from another one. P8 then asks for a wait
where P11 forbids it, and P7 forbids the API to refuse a change for a stalled sink. So `apply` and the console refuse a change of host or scheme that leaves a backlog,
unless it has `--redirect-backlog` or an override.

The API, and so `rollback` and `revert`, refuse it where there is evidence of one system: both hosts resolve to a common address, and the scheme and
the port are both equal or both different. `allowReorder` accepts it. The leader records the refusal, so that a delayed attempt cannot commit (`OrderConflictTest`). A move to another server is not refused. Cost: one more query of the leader for a change that puts an
emitter, and up to 1 s of name lookups if its host changes.

The expected-failure script reaches one sink at two network addresses, which no lookup can show.

Tests: in `MovedBacklogTest`, `keepsTheOrderAtAKnownAliasAndRefusesAPossibleOne` and `refusesAnotherNameOfTheServerWithoutAPreview`; `SinkAddressTest`.

# operator-29: a reprocess lost the records that a route edit gave to a sibling

An independent test raised a route's threshold and reprocessed the emitter behind it. 50 of 100 records reached no sink. Each
consumer evaluates the routes itself: the sibling had skipped them under the old condition, and this emitter under the new one.

The sibling's cursor cannot go back, and keeping the old routes with the new steps would mix revisions too. So the leader refuses
a reprocess if the node's routes, or steps that they depend on, differ and another route has a consumer. It finds those steps by
the field names in the expressions, so an unrelated `set`, `filter` or `drop` is no obstacle, and an edit of any other step is.

Cost: such a reprocess needs `allowMixedRevisions`, and a replay of the sibling.

Test: `RevisionMixTest.refusesToMoveRecordsToAnotherRoute`.

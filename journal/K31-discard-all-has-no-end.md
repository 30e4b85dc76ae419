# K31: `discard --all` dropped records that arrived after its question

The API's manual stated this for a repeated request, and a test of the console lost 2,550 records after a dialog that said 500.
The server read the end of the logs whenever an attempt ran.

`GET /backlog` now returns the `end` up to which it has counted, and the discard sends it back. An `id` covers the repetitions
of a request without `end`.

Test: `ConfirmedCommandTest.countsRecordsUpstreamAndDiscardsExactlyThose`.

## Dead letters of a node that has left the history

The manual also stated that they become unreadable, while they still used their pipeline's quota. The leader answered 404 for any
id outside the graph and the history. The API now looks in the log before it passes that on, so they can be listed and purged.

Test: `StatusEndpointsTest.readsTheDeadLettersOfANodeThatHasLeftTheHistory`.

**Cost.** One more field in the backlog's answer and in the request.

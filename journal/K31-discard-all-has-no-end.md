# K31: `discard --all` dropped records that arrived after its question

The API's manual stated this for a repeated request, and a test of the console lost 2,550 records after a dialog that said 500.
The server read the end of the logs whenever an attempt ran.

`GET /backlog` now returns the `end` up to which it has counted, and the discard sends it back. An `id` covers the repetitions
of a request without `end`.

Test: `ConfirmedCommandTest.countsRecordsUpstreamAndDiscardsExactlyThose`.

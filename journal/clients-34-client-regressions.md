# clients-34: four regressions of the clients' fixes (also clients-35, 36 and 38)

**Found by** an independent test of those fixes, across an upgrade from 0.2.0.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| clients-34 | An interrupted `send` of 0.2.0 got 409 on every resumption | The exact schema was also required of an attempt that had been accepted by conversion | The receipts of an accepted attempt are derived without that check |
| clients-35 | A command failed on a response that took over 15 s | Only the upload counted as progress | Each part of the response counts |
| clients-36 | 0.2.0's `send` stored a file again after the new one had run | Its checkpoint had been deleted | A file that it refuses stays in that place |
| clients-38 | The Python producer waited up to 320 s for a paused server | A doubled timeout stayed in the connection | A final answer restores the timeout |

**Cost.** The Python producer reconnects once after a request that timed out.

**Test.** `ApiClientTest.completesASlowDownloadThatMakesProgress` for clients-35. `HttpIngestTest.returnsTheReceiptsOfAConvertedBodyToARetryThatRequiresTheExactSchema`,
`SenderTest.replacesAMigratedCheckpointByOneThatTheEarlierReleaseRefuses` and `test_producer_restores_its_timeout_after_an_answer` for the others.

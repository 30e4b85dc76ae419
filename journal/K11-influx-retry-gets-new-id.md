# K11: a write that an InfluxDB client retries gets a second id

**Found by** the review of the documented limits. It is open, because no server can fix it within that protocol.

**Cause.** A write has no request id. Two separate runs of `influx -execute 'INSERT …'` (version 1.6) with one line sent the same path, headers and
body, byte for byte. A retry is also those bytes.

**Proof.** A server receives a reading A, its correction B and A again, and answers each with 204. In one history, a proxy loses the first answer
and the third request is a retry. In the other, the answer arrives and the third request withdraws the correction. The server sees the same bytes at
the same times, so it acts alike in both. If it reuses the id, sinks discard an acknowledged record in the second history and keep B. If it does not,
the first history has two ids. Two equal events with one timestamp give the same pair of histories without B, and a window must count both. Penstock
chooses the duplicate over the loss.

**Rejected design.** A hash of the body as the producer id passes the reproduction, but loses the records above. It also needs a receipt per request
rather than per producer: 40,000 sites that write every 10 s would fill a pipeline's 300,000 receipts in 75 s.

**What users can do.** Where equal points are one reading, a `deduplicate` step on the key and time removes the copy. A client that can set headers
per request can send `Penstock-Producer-Id` and `Penstock-Sequence` to these endpoints.

**Test.** `testing/known-bugs/run.py K11` is an expected failure.

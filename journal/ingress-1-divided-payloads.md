# ingress-1, ingress-2 and ingress-3: `sendEncoded` decoded under another revision

**Found by** an independent test of the clients and formats.

**Symptom.** After an edit of `partitions`, a payload had the times of a replaced `timeZone`, lost a newly added field, or had two exchanged columns exchanged twice.

**Cause.** The client decodes such a payload to divide it. It used its cached layout, and sent the result as a plain append, to which the server applied the options again.

**Fix.** The parts travel as AppendDecoded, with a hash of the schema and options that decoded them. Under others, the server only looks for an earlier receipt, and otherwise refuses with UNAVAILABLE. The sequence stays unused, so later requests cannot overtake, and the client decodes again for the next attempt. The server also sends a layout when only the options change.

**Test.** `IngestorOptionsTest.decodesADividedPayloadOnceUnderTheRevisionOfItsReceipt`. No test had edited options after `partitions`.

**Cost.** A new frame. The client keeps the original payload until the receipt, and no longer merges its small parts. A client of 0.4.0 keeps the bug.

**Rejected.** AppendExact uses up the sequence, so the producer would need one request in flight at a time. Sending the whole payload to each partition multiplies the servers' decoding by the partition count.

# ingress-9: a null array at `recordsPath`

**Found by** an independent test of the clients and formats.

**Symptom.** `"readings": null` refused the request, or became a record without a reading.

**Cause.** The path was recognized only for a container.

**Fix.** Null is an empty array, in the decoder and in inference.

**Test.** `JsonArraysTest.readsArrays`.

# io11-4: `sendEncoded` stored a payload behind later records of its key

**Found by** an independent test of the clients.

**Symptom.** A change edited `partitions` and removed a field, and was reverted. A payload with that field was accepted under the revert, after later records of its key.

**Cause.** The producer cannot divide a payload that it cannot decode, so it queues it at any partition for a verdict. When that partition closed first, the payload was decoded again and stored.

**Fix.** Such a request keeps its error, and fails with it instead of being divided again. With one partition nothing can pass it, so it is still divided.

**Test.** `EncodedRequestTest`.

**Cost.** That payload fails although the revert would accept it.

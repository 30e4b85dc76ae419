# ingress-10: a longer field name hid an element's member

**Found by** an independent test of the clients and formats.

**Symptom.** With the fields `time` and `readings_time_zone`, each element's `time` was unknown, and null under `ignoreUnknown`.

**Cause.** The whole path was selected if it was a mere prefix of a field's name.

**Fix.** The choice is made for each value, also a nested one: the whole path only if it is a field. The same prefix test let an array element without a field pass under `ignoreUnknown`, and now needs a container too.

**Test.** `JsonArraysTest.readsArrays` and `refusesAnElementThatWouldBeLost`.

# values5-4: a complete record with a null array was discarded

**Found by** an independent test of the fix of ingress-9, before any release.

**Symptom.** `{"meter": "single", "kwh": 5, "readings": null}` got 200 and had no record.

**Cause.** That fix read every null array as empty.

**Fix.** The object stays a record if it has every required field, and a number or all fields. In doubt that gives a surplus record, as in 0.4.0, and no loss.

**Test.** `JsonArraysTest.readsArrays`.

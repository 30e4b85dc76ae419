# ingress-11: an inferred graph refused its own JSON sample

**Found by** an independent test of the clients and formats.

**Symptom.** Three files of two lines were refused by the graph that `schema infer` had drafted from them.

**Cause.** Inference dropped an object with an empty array, whose members the decoder still checks. It missed that a parent's `data_type` takes an element's `data.type`. And no option accepted a boolean for a string.

**Fix.** Such an object's members count, such an element gets its own `column`, and `numbersAsStrings` also keeps a boolean's text.

**Test.** `JsonArraysTest.infersASchemaThatReadsItsSample`.

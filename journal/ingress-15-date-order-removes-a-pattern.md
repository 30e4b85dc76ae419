# ingress-15: `dateOrder` removed a pattern of digits

**Found by** an independent test of the clients and formats.

**Symptom.** With the ingestor's `timeFormat: ddMMyyyyHH` and an input's `dateOrder`, `1503202612` became a time in 2017.

**Cause.** The input's option removed the pattern, and the digits counted as epoch seconds.

**Fix.** A pattern of digits stays. See also values5-3.

**Test.** `OptionMergeTest.keepsADeclaredPatternOfDigitsBesideADateOrder`.

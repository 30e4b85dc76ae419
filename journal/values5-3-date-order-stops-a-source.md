# values5-3: a stored source with `dateOrder` read nothing

**Found by** an independent test of the fix of ingress-15, before any release.

**Symptom.** A source whose `dateOrder` differed from the order of the ingestor's pattern of digits stopped after the upgrade.

**Cause.** That fix refused the pair of options, although the source sent dates with separators.

**Fix.** Each value decides: the pattern reads runs of digits, and `dateOrder` the rest. Only digits whose day and month the two would exchange are refused.

**Test.** `OptionMergeTest.keepsADeclaredPatternOfDigitsBesideADateOrder`.

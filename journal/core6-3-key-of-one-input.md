# core6-3: a feeder continued the state of the meter with its number

**Found by** an independent test of the core.

**Symptom.** A relay's `key` was edited before a stateful junction that also read an idle ingestor. The change needed no `resetState`, and feeder 7 started with meter 7's total of 1,000.

**Cause.** The planner compared the sets of keys of all inputs together, and the idle input kept the former key in the set.

**Fix.** It also compares the keys with which each ingestor's records arrive. A junction with several keys is resolved again even if its inputs are unchanged, because a merging relay hid the change (io7-4). A new input may still bring another key.

**Test.** `KeyChangeTest`.

**Cost.** Such a change now needs `resetState`, which discards the other inputs' state too.

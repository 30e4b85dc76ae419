# state-14: one record of 800 KB halted two servers

An independent test of the junction steps found it. `last` copied a string into each of 96 sliding windows without charging
the record's budget, and the log refused the entry. A `state` step with many variables whose update names one large field had
the same fault.

Both now charge the bytes before they write, so the record becomes a dead letter, as the limit on the state of one record says.
No node version selects this, because a stateful junction's outputs and failures are committed together and never recomputed.

Tests: `DeltaSizeTest.failsARecordWhoseValueEverySlidingWindowWouldCopy` and `failsARecordWhoseValueEveryVariableWouldCopy`.

**Cost.** Such a record becomes a dead letter.

# order-13: a discard with `end` dropped later records after a change

An independent test of the fixes for order and renames found it. A segment that had closed since the count was discarded whole, unless the request also had `revision`.

`end` now contains the revision of the count, and such a request gets 409.

Test: `ConfirmedCommandTest.refusesAnEndFromBeforeAChange`.

**Cost.** A discard whose count precedes a change gets 409, and must be confirmed again.

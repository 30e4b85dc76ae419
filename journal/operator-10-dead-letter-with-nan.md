# operator-10: a dead letter with NaN or an infinity could not be replayed

An independent test fixed a step that failed on the result of a division by zero. The replay refused every letter and advised an
option that the command does not have. It decoded the letters with the options of a source, which refuse such numbers. It now
accepts them.

Test: `RepairTest.replaysDeadLettersWithNonFiniteNumbers`.

**Cost.** None is known, and none was measured.

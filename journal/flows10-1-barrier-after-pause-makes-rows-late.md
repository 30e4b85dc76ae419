# flows10-1: a change during one feed's pause made the other feed's readings late

An independent test of the flow fixes edited an emitter while one feed of a `sort` was paused. After the resume, 160 punctual readings of the other feed were late behind a keyed relay, or became dead letters of a later `sort`.

**Cause.** The healthy partition waits at the barrier, and emits its overdue rows only after it. The stream's barrier had the inputs' time, and so jumped over the pause.

**Fix.** A barrier's time stays within 2 s of the earliest due key, like that of any other entry (`OverdueRows.limitBarrierTime`).

**Test.** `PausedInputTest.makesNoHeldRowLateAtABarrierThatFollowsAPause`.

**Cost.** None measured. While a partition waits at a barrier, the other entries still hold the time for only 10 s, so a backlog that takes longer to process can make rows late (from reading the code).

**Why no generator reached it.** The simulated chains have idle timeouts of hours, which no pause reaches.

# simulator-22: full logs with a small `maxBacklog` stall

Found by the random simulator (seed 13255 of commit 671b356d), with shared sinks, redirects and sorts. Revisions 38, 39, 41, 43 and 44 do not retire within 90 s. Open, with no scripted test.

The cause is unknown. The seed passed in a diagnostic build whose blocked lanes called `TaskOutput.hasCapacity` once more. That call schedules timers, so a diagnostic must avoid it.
The seed still fails with the fix of simulator-20.

# J36: a window of two ingestors left minutes late

The simulator's `replays` run found it in about 1 of 300 seeds, and was then made to wait longer.

**Cause.** A due window needs a heartbeat from each idle partition, and the junction asks for them at the window's due time. That time is in a partition's clock, and the junction compared it with its own server's.
On a server whose clock was behind, the time never came, so only the regular round asked, once a minute. A cut and a second heartbeat can need another round.

**Fix.** The due time is converted by the lead of the fastest input over the local clock (`ClockLeads.toLocalTime`).

**Test.** `WindowWaitTest.completesAWindowPromptlyOnAServerWhoseClockIsBehind`. With a wait of 35 s, seeds 119 and 149 of the first 250 failed in this way, and pass now.

**Cost.** While a window waits for an input whose clock is behind another's, heartbeats are requested once a second.

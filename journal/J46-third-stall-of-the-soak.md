# J46: the third change stall of the soak (not reproduced)

`bench soak` had three change stalls of 9 to 13 s. Two coincide with the end of a sink's stall, and match [soak-2](soak-2-native-stream-waits-for-another.md), which is fixed.
The third was never identified.

Two short runs after that fix had the soak's shapes and kinds of change, on three servers at 2,000 readings/s, without faults. Each committed 220 changes.

| Stalled sinks | Largest change stall |
| --- | --- |
| 20% of them, for 60 of 120 s | 156 ms |
| 40% of them, for 45 of 70 s | 167 ms |

So no wait for a stalled sink showed in them. They do not cover the soak's faults, and the hour-long soak was not run again.

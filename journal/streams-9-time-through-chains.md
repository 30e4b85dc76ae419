# streams-9: time through chains of streams

**Problem.** In `shuffledStreams` seed 1444 at d988415d, the last windows behind two windows and two keyed relays never left. No record was lost: the
last relay's time stood still. Three faults had that symptom, and `ChainedStreamsTest` shows each.

| Fault | Evidence | Fix |
| --- | --- | --- |
| A keyed relay subtracted a clock's lead from a time that preceded the clock's last step. That dated it before all steps, so all of them were subtracted. While the clocks stepped between any two heartbeats, the time never advanced. | The seed failed after 30 min too, and passed without the subtraction. | [Causal cuts](history-43-causal-cuts.md) had already removed that code. |
| A relay or a window answers a heartbeat request with the time that it has so far, so each node added a heartbeat interval. | Behind three windows, an idle window left 60 s later than documented, at an interval of 20 s. | `HeartbeatRetries` asks again until the stream has the time of the request. |
| With cuts, each keyed relay doubled the delay: it needed its input's time once for the floor and once to pass the cut. The wait for a running round of head requests doubled it too. | 11 of the first 1,011 seeds failed on main. | A head has the floor upstream, and rounds of `UpstreamHeads` overlap. |

| Keyed relays in the chain | Delay of a complete window before | With the floor and retries | With overlapping rounds too |
| --- | --- | --- | --- |
| 4 | 0.88 s | 0.46 s | 0.46 s |
| 8 | over 200 s | 11.6 s | 1.06 s |
| 12 | | | 1.65 s |

The times are simulated. In the last column, each relay also has a second input.

**Rejected.** A relay that publishes every advance until a request is satisfied has no condition to end: a partial advance looks like an answer, and
passing a cut raises the next floor. Retries in each relay multiply along a chain, so only the window retries. An estimate of the ingestor's time from the entries stays one interval behind once it has started so; the window reads the heads instead.

**Wrong guesses.** `keepWindows` and the removed step had no part in it. The delay for each node seemed to explain seed 1444, until a longer timeout failed too.

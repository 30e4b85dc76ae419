# K15: a paused server spread overload

Found by `bench redwater` on 80 machines. Open.

One run of `acceptance` had eight data servers and the load on eight saturated cores, with 200,000 readings/s, 60 changes and a pause of 3 s.
Only the paused server was declared down, no record was lost, and every change was active within 1.5 s. But the slowest flows were about 30 s behind, also
outside the pause, while the median latency was 0.3 s. That was not diagnosed.

[Relief of overloaded successors](server-health.md#capacity) addresses one cause. It did not make the test pass. On a heavily loaded machine, one run each before and after it was saturated
even without the pause, with median latencies of 2.4 and 7.1 s, so the pair shows nothing about the pause.

**Test.** `testing/known-bugs/run.py K15` is an expected failure. It shows missed time bounds around a pause, and not the spreading itself.

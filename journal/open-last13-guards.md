# last13-3, last13-4: two wrong verdicts of a guard

An independent test of the guards' last fixes found both on real processes. No fix was tried, and neither has a test.

**last13-3.** A change made 1,000 readings late, the window's primary then moved or was killed, and no further reading arrived. The guard passed.
`RetimedWindow.getLateRatio` takes missing live counts for no late records, and the counts restart with the primary. Missing counts should end the guard as `failed`.

**last13-4.** A change added a filter behind a `deduplicate` that already dropped the same records. The sink got all readings, and the guard reverted for a loss of 50%.
`EstimatePair.findEarlierRatio` accepts the sampled ratio of the former version, whose temporary state lacks the originals.

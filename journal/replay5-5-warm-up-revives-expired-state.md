# replay5-5: the warm-up revived expired state

An independent test of the fixes of replays raised `expireAfter`. A later repair installed 1,002 instead of 2.

Cause: The temporary state did not finalize the former expiry at that change.

Fix: By [the rule of the warm-up](replay-warm-up-rule.md), each barrier finalizes the expiry of the version that it ends, as in the live junction.

Test: `ReplayHistoryTest.keepsStateExpiredAfterExpireAfterWasRaised`.

Cost: None known.

Generator: The reference has no ingest times, so no run edits `expireAfter`. That gap remains.

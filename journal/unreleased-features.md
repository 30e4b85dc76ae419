# Features that were left out

Commit `433bfb6` holds work that followed 0.2.0: live repartitioning, relays with a key, backups, retention, credential rotation and tuning. The
next commit restores the tree of 0.2.0, `61e4424`.

It was left out because its CI failed, because its own notes list wrong results behind relays with a key, and because the next release was to
have only fixes. Its fixes of bugs in 0.2.0's code were ported with their tests: [K3](K3-cursor-fence.md), K7, K12,
[K13](K13-small-backlog.md), [review-1](review-1-returned-backlog.md), review-4, operator-27 and the native sink's `onReject`. The MQTT filter and the
order check of redirects were fixed anew.

Its open findings in 0.2.0's code are K4 and the time bounds of K14 to K17, and a gap in the simulator: `DeliveryChecker.areConcurrent` does not
follow redirects (seed 41754 at that commit).

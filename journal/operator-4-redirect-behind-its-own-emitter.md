# operator-4: a redirect without --allow-reorder put a backlog behind later records

An independent test of the operator's commands found five ways. Two are those of
[history-1](history-1-redirect-behind-another-emitter.md). In each, 100 of 100 records arrived after later ones of their keys.

| Case | Cause | Fix |
| --- | --- | --- |
| The emitter is paused while a request to the new sink is unanswered | The check took a paused emitter's acknowledged cursor for all that it had sent. | The state records the revision at which a pause began. Only a segment that opened after it counts as unsent. |
| The backlog first goes to a third sink | That redirect relabelled the later segment, which was the only evidence. | A repair marks the earlier segments as overtaken at each destination from which it takes a later one. |
| Records arrive between the check and the commit | The emitter kept delivering. | The leader pauses the emitter in its slices, and waits for its servers to confirm that. The cursors are then read, and the command is proposed only while that hold lasts. |

The hold is not replicated, so a failed API server or leader cannot leave an emitter paused. It ends after 10 s or with the term.

## Cost

A redirect pauses its emitter for one round of status requests and one commit. If an emitter is paused after its move, and records have
arrived since the move, the redirect now needs `--allow-reorder` even if none was sent. The same holds for a pause from before the upgrade.

## Test

`RepairTest.refusesARedirectIfThePauseCameAfterLaterRecordsWereSent`, and in `RedirectOrderTest`
`remembersALaterSegmentThatAnEarlierRedirectHasMoved` and `deliversNothingBetweenTheHoldAndTheCommit`.

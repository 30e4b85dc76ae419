# console-13: counts did not say what they count

**Found by** an independent test of the console.

**How it showed.** A backlog of 2,640 records behind a filter gave fewer than 142 deliveries. A group of 19 consumers showed 19 times its
input's rate.

**Cause.** A backlog is measured in the log, before the steps, and a group adds up its members. Neither was labelled.

**Fix.** The panel, the repair dialogs, the review and a card's tooltip say that a backlog counts input records. A group's rate is its "total input".
Counting deliveries would mean evaluating the whole backlog for each poll.

**Cost.** None.

**Test.** In `accuracy.test.js`: "says that backlogs and the rate of a group count input records".

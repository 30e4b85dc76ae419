# operator-2: an abandoned attempt of a purge deleted later dead letters

An independent test of the operator's commands paused the first server of the cluster file. `dead-letters purge` timed out
there and succeeded at the next one. When the first server continued, it ran the request and deleted 200 newer letters. The
request had no end, and its id only merged the audit records. `pause`, `resume`, the backlog repairs and the `admin` commands
had no id at all.

Every command now accepts an `id`, and the command line sends one. `CommandRequest` derives the consensus command's id from
the call and its body, and the state machine ignores a known id. The command line also reads the end of the letters before it
asks, and purges only up to there. A purge without an end records its completion, and no attempt that reads its end after that
record deletes anything.

An abandoned attempt could still commit after a later one was refused. From feature level 2, a refusal therefore commits a record
under the command's id before it is answered.

Costs: such a purge has two audit records. A refusal takes a commit and one of the 100,000 remembered ids.

Tests: `ConfirmedCommandTest.keepsTheLettersThatFollowAPurge`, `refusesALateAttemptAfterARefusal` and `ignoresALateAttemptOfAPause`.

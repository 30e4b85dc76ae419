# clients-4: a reverted schema change blocked `send`

Found by an independent test of the clients. Every later run was told to use a higher sequence.

**Cause.** A batch's sequence was its index, and a rejection is final for its sequence.

**Fix.** The checkpoint stores the sequence, which advances after each refusal. A refused batch gets a few more attempts under an
unchanged schema, which also frees checkpoints that 0.2.0 left blocked.

**Test.** `SenderTest.sendsEachRecordOnceAfterGeneratedEvents`.

**Cost.** One more field in the checkpoint, and a few more attempts before a refusal ends the command.

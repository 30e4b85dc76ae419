# connectors-72: a replay of undecodable messages halted control servers

**Found.** An independent test of the connectors, with ten CSV messages of 70 KB and a schema of 600 fields.

**Cause.** The server decoded a whole page of letters before it delivered any, and each message became 48 MB.

**Fix.** A page is decoded and delivered in parts of one message, or of an estimated 16 MiB. That costs more deliveries.

**Test.** `LetterReplayTest.decodesLargeMessagesOfAWideSchemaOneAtATime`.

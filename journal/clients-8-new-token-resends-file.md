# clients-8: a new token made `send` repeat whole files

Found by an independent test of the clients. Each record then had two ids.

**Cause.** The token was part of the checkpoint's name.

**Fix.** The layout carries the cluster's id, which names the checkpoint. A checkpoint that is named after the token is renamed
at the first run that learns the id, so that run needs the old token.

**Test.** `SenderTest.sendsEachRecordOnceAfterGeneratedEvents`.

**Cost.** The layout has one more field, and an older checkpoint needs one run with its old token.

# clients-25: a change of the key made `send` repeat whole files

Found by an independent test of the clients. Each record then had two ids.

**Cause.** The key is the default of the option `series`, and the checkpoint's hash covers the options.

**Fix.** The checkpoint keeps the default of its first run. For an older checkpoint, each field of its schema is tried.

**Test.** `SenderTest.resumesFromACheckpointOfVersion1AfterAKeyChange`.

**Cost.** One more field in the checkpoint.

# ingress-16: `penstock test` ignored the ingestor's options

**Found by** an independent test of the clients and formats.

**Symptom.** A case passed with values that the cluster would not deliver.

**Cause.** `OfflineRun` decoded with the defaults.

**Fix.** It uses the ingestor's options. A case that relied on the defaults must be written as the source sends it.

**Test.** `OfflineCommandsTest.decodesInputsWithTheOptionsOfTheirIngestor`.

# leads-2: the manual's replacement of a control server moved every server to an empty directory

Found by an independent test that followed the manual.

**Symptom.** After the next restart of the cluster there was no leader, and a backlog of 40,000 records was not delivered.

**Cause.** The steps for systemd removed the server's name from `dataDirectory` on each host. The steps for a replacement
copied the generated files over those edits, so each server created an empty directory inside its real one.

**Fix.** The manual asks for neither. Hosts that were set up that way exist, so a server whose directory is new uses `PATH`
instead of `PATH/NAME`, or the reverse, if that one has its identity. The warning about missing state now names
`dataDirectory` first, and the history id of storage-1 makes a mistaken `--bootstrap` reversible.

**Cost.** None.

**Test.** `ServerConfigTest.findsItsDataWithOrWithoutTheServerNameInThePath`.

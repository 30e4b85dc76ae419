# last13-6: a rollback past a default `clientId` gives readings second ids

An independent test repeated the steps of io12-6 with a revision that omits `clientId`, and a replacement that names that default. 211 readings got 411 ids.
`SourceEndpoint.namesSameSession` compares the properties without their defaults. No fix was tried, and it has no test.

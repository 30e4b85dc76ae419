# connectors-114: at PostgreSQL's connection limit, one server's busy streams starved another server's

**Found.** An independent test of the connectors, with `CONNECTION LIMIT 4`. A record of a fifth stream took 58 s, and over 130 s in another run.

**Cause.** A stream reconnected at once after the maximum age of its connection, and the refused stream retries only once a second.

**Fix.** If `ConnectionLimits` finds the role, the database or the server at its limit, the stream waits 1.5 s before it reconnects.

**Cost.** One query per connection every 30 s. At a limit, each stream pauses then even if no other waits. A user who may not read `pg_stat_activity` never pauses.

**Test.** `PostgresSinkTest.waitsBeforeItReplacesAnOldConnectionAtTheLimit`.

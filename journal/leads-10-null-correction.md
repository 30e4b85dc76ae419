# leads-10: a correction to null leaves the former value in InfluxDB

**Found.** An independent test that followed up a review's leads.

**Cause.** InfluxDB stores each field of a series separately, and a write touches only the fields that it names.

**Attempts.** InfluxDB 1.6.7 refuses `fault=null`, `fault=NaN`, `fault=` and a bare `fault`. It accepts `fault=""`, but that is
another value than null, and numbers have nothing like it. `DELETE` belongs to the query API, which a sink that is configured as
one HTTP write URL cannot assume. An emitter does not know which records are corrections, so it would have to delete before each
record with a null.

A tag for the set of null fields makes the correction a second point, so that sums count both. A field that lists the nulls leaves the former
value in every query that does not read it.

**Open.** No line removes a field, so no fix exists within the protocol. `testing/known-bugs/run.py leads-10` shows it.

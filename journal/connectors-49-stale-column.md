# connectors-49: a PostgreSQL correction keeps a column that the fix no longer writes

**Found.** An independent test of the connector fixes.

**Cause.** A correction sets only the columns of its fields.

**Fix.** None yet. The sink does not know which columns an earlier revision wrote, and resetting all others would erase those of other programs.

**Test.** `testing/known-bugs/run.py connectors-49` shows it.

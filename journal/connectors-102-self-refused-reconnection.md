# connectors-102: PostgreSQL streams that just fit the connection limit took turns

**Found.** An independent test of the fix for connectors-87, which caused it.

**Cause.** A stream that reconnected after 30 s was refused while its previous backend exited, and that counted as a shortage.

**Fix.** Only a stream that has been refused for 500 ms makes the others take turns.

**Cost.** A stream that is really left out waits that much longer.

**Test.** `ConnectionRecyclerTest`.

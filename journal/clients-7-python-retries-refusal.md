# clients-7: the Python producer repeated a refused upload without end

Found by an independent test of the clients. A large call with a wrong token or option never returned.

**Cause and fix.** The server answers from the headers and closes the connection. The producer took the write error for a lost server; it now
reads the response first.

**Test.** `test_producer_reads_a_refusal_that_precedes_the_end_of_its_body`.

**Cost.** None is known, and none was measured.

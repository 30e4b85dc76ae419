# `HttpSinkTest` expected one request while the request size was still limited

**Found by** a full test run, in which `widensForASlowSinkAndKeepsKeyOrderThroughFailures` got its last 50 records in two requests of 42 and 8 consecutive ones.

**Cause.** The test's sink fails three requests in seven, and thread timing decides which. Five failures in a row on the first lane make `RequestSizer` lower its
limit, which the following requests of 10 records cannot raise to 50. The sink had narrowed to one lane, as the assertion was meant to show.

**Fix.** The test now asserts at the same point that all 50 keys arrive in send order, which several lanes do not give. It still requires a single request,
once requests of that size have raised the limit. The product is unchanged.

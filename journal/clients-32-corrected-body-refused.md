# clients-32: a corrected body got 409 after 32 invalid ones

Found by an independent test of the clients. It was also reported as history-20.

**Cause.** Rejections of one sequence filled the window, after which any body might have been a forgotten one.

**Fix.** At most 8 rejections are stored per sequence and schema. While that schema holds, a forgotten body is rejected again by decoding. Only under
another schema is the sequence refused.

**Test.** `ReceiptTest.acceptsACorrectedBodyAfterManyRejectionsUnlessTheSchemaHasChanged`.

**Cost.** After 8 rejected bodies and a schema change, that sequence is refused.

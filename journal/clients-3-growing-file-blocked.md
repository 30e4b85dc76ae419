# clients-3: an append during `send` blocked the file

Found by an independent test of the clients. The run ended, and every later run refused to resume.

**Cause.** Any change of size or modification time counted as other content, and only a complete checkpoint could be extended.

**Fix.** A run covers a fixed number of bytes, whose checksums it verifies before each request. The next run finishes those
bytes and then sends the growth. It costs another pass over the file, without decoding. `refusesToResumeAChangedFile` now
overwrites the file, because an append is no longer refused.

**Test.** `SenderTest.sendsEachRecordOnceAfterGeneratedEvents`.

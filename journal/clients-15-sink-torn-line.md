# clients-15: `sink --file` joined a record to a partial line

Found by an independent test of the clients. After a failed write and a restart, one acknowledged record was unreadable.

**Cause and fix.** The sink appended without looking at the file's end. It now undoes a failed write, and ends an unterminated line when it
opens the file. That line is kept, since the sink may not have written it.

**Test.** `SinkCommandTest.startsANewLineAfterAPartialWrite`.

**Cost.** The file can keep one partial line.

# clients-20: `send` delivered half a line, and then refused the file

Found by an independent test of the clients. A logger had flushed up to the middle of a number.

**Cause.** An unterminated last line was always a record.

**Fix, in part.** The line waits if a process has the file open for writing, or if the file is known to be a growing log. A line that
was sent incomplete no longer blocks the file: the next run warns and sends the complete line.

A writer of another user or machine is not visible, and one may close the file between the scan and the search for it. So `send` also
waits until such a file has been idle for 2 s, and holds the line back if it has been continued. That costs up to 2 s for a new file
without a final line end. Taking a length that is a multiple of 4096 as a sign of a buffered writer was rejected: it would withhold
the last record of some finished files.

A recently modified file's unterminated line is otherwise sent with a warning that names the cause. Holding back a last number that is shorter than those
above it was tried and undone, because it [withheld records of finished files](clients-70-last-null-withheld.md).

**What remains.** At the first run on an idle file without a visible writer, a cut number cannot be told from a finished file without a
final line end: the bytes and times are the same. Waiting there would omit the last record of many ordinary exports, so the line is
sent. No timeout changes that, since a writer can pause for longer. The original reproduction cannot pass: it closes a file that ends with `m1,1234.5` and `m1,12`, which is
byte for byte a finished RFC 4180 export of those two readings. It gets the warning and the cut value, followed by the right ones.

**Tests.** `SenderTest.waitsForALineThatIsContinuedDuringTheCheck`,
`waitsForTheLineEndOfAFileThatIsOpenForWriting`, `waitsForTheLineEndOfAGrowingFileUntilItIsIdle`, and
`continuesAfterALineThatWasSentIncomplete`, which replaces the test of the refusal.

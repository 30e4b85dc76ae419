# clients-48: `send` skipped rows whose time an added `timeZone` changed

**Found by** an independent test of the fix of clients-47.

**How it showed.** `08:00 PST` stayed Pacific time after the addition of `timeZone=Asia/Manila`.

**Cause.** `timeZone` counted as changing no accepted value, but it decides the meaning of a zone name.

**Fix.** It counts as such only if `timeFormat` reads no zone name.

**Cost.** With such a pattern and a zone that [redefines a name](clients-50-advised-time-zone.md), the whole file is sent again, even if no time changes.

**Test.** `SenderTest.resendsAFileIfAnAddedTimeZoneCanChangeItsZoneNames`.

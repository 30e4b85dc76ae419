# clients-50: `send` stored a log again after the advised `timeZone` was added

**Found.** An independent test of the fix of clients-48, with a log that changes from GMT to BST.

**Cause.** Every `timeZone` counted as changing the times if `timeFormat` reads zone names.

**Fix.** It does only if the zone gives a common abbreviation another offset, between 1990 and 2040.

**Test.** `SenderTest.continuesAfterATimeZoneIsAddedThatChangesNoZoneName`.

**Cost.** None is known, and none was measured.

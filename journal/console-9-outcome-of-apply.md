# console-9: the editor misreported the outcome of an Apply

**Found by** an independent test of the console.

**How it showed.** After a lost response, Close called a committed change unapplied. With two data servers down, one notice said both
"not committed" and "unknown". A refusal that arrived after Close was never shown.

**Cause.** The editor forgot a change once its request had failed, treated every 503 alike, and wrote errors into a hidden panel.

**Fix.** It remembers each change without an outcome, and every poll looks it up. Close names those changes, and waits for an Apply in progress.
"Not committed" is final unless an earlier request with the same id may still arrive.

**Cost.** Close, Sign out and another revert wait for an Apply, for at most its 75 s.

**Test.** In `accuracy.test.js`: "shows a committed change whose response was lost", the two after it, and "…reports a change that was not committed".

# core12-5: each edit above many windows blocked the leader for longer

An independent test of the fix of [history-92](history-92-complete-window-in-a-successor.md) edited a junction above 200 windows, one with `maxClockSkew: 1d`. The 46th edit blocked the leader for 1.3 s. No release had the bug.

**Cause.** For each stream, `FormerSkews` parsed the definition of every window of every recent change.

**Fix.** It parses each definition once, and sorts those windows by their remaining skew. A stream examines only those that outlast its own skew, up to the first match.

**Test.** The skew cases of `WindowCompletenessTest` check the results. No test measures the time, which still grows with the windows of the recent changes.

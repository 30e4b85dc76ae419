# K26: the browser tests failed now and then

**Found by** CI, and repeated runs from a fresh clone. One failure left a panel open and failed the tests after it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A modal dialog stayed open when a rollback was opened just after an edit had been discarded | The answer was read in the `close` event, which fires on a later frame. The next question had reset it by then. | The form's `submit` event gives the answer. |
| The first test clicked a card just after choosing a pipeline, and the inspector never showed that node | By the code and the CI log: `patchChildren` matched elements by index, so the card under the pointer became the link of another node. A poll could turn one repair button into another in the same way. | An element with another `href` or command is replaced. The test waits for the pipeline's page. |

Two other suspects were not the cause of that run, whose sign-in and rates had passed, and are fixed too:
[console-1](console-1-late-refusal.md), and the tests' sender, which ended at its first 429 or 503. A failed test now prints the page and
the servers' logs, and reloads the page. No timeout was raised, and no test is retried.

**Cost.** A link loses the focus when a poll moves it in its list.

**Tests.** In `confirmation.test.js`: "gives each question its own answer…" and "never turns a card into that of another node".

**Repeated runs.** Three suites ran side by side on 16 to 20 cores that other builds and tests kept busy, at a load average of about 100.

| Suite | Passed |
| --- | --- |
| Without `accuracy.test.js` | 6 of 6 |
| With its first version | 3, and then one failed. Its test of an unavailable preview killed two fixed servers, and the partition's primary was the third. It now kills the primary. |
| After that fix, 50 tests | 21 of 21, in 179 to 312 s each |

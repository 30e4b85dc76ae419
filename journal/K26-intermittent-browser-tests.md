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

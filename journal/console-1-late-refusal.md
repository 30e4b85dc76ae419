# console-1: a late refusal erased the right token

**Found by** an independent test of the console.

**How it showed.** A wrong token was followed at once by the right one, and the console said that the token was unknown. A viewer's token
followed by an administrator's left the viewer's name in the header.

**Cause.** A response was applied to whichever token was stored when it arrived.

**Fix.** `fetchText` drops a response whose token has been replaced, and a sign-in clears the identity.

**Cost.** None.

**Test.** "keeps a token when the refusal of an earlier one arrives late" in `confirmation.test.js`.

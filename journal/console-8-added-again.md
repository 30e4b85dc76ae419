# console-8: an emitter that was added again hid its predecessor's backlog

**Found by** an independent test of the console.

**How it showed.** An emitter was removed while 50 records waited for its dead sink, and added again with a working one. Its card was
healthy and empty.

**Cause.** The status has an entry for each node of an id, and the console kept only the live one. The backlog document also took its
sink errors from the live node alone.

**Fix.** The console adds up the backlogs of an id and shows the worst problem. The backlog document asks the removed emitters too.

**Cost.** One more sample for the backlog of such an id.

**Test.** In `accuracy.test.js`: "shows the error and the backlog of a removed emitter…".

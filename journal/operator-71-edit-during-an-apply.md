# operator-71: the console answered "No changes." to an edit that undid its last change

An independent test of the console restored the former text while an Apply was slow. The editor stayed open, but still compared its text with the
revision at which it was opened. It now compares with its own commit. If another change has edited the pipeline in between, it says so, because the text would undo that one.

Test: "plans text that was restored during an Apply" in `console/test/accuracy.test.js`.

**Cost.** None is known, and none was measured.

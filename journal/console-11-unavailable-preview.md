# console-11: an unavailable preview looked empty

**Found by** an independent test of the console.

**How it showed.** With two data servers down, the review said that no recent record reaches a sink, and Apply needed no override.

**Cause.** The API answers 200 with `complete` false, and the console expected an error status.

**Fix.** An incomplete preview that has compared no record is an error at the top of the review, and needs the override. The notes of a partial
one are warnings there.

**Cost.** A preview that times out on a busy server needs the override too.

**Test.** In `accuracy.test.js`: "requires an override without a preview…".

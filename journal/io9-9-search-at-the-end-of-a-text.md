# io9-9: `indexOf` and `lastIndexOf` failed on an offset at the end of a text

**Found by** an independent test of the connectors.

**Symptom.** `note.indexOf(';', note.indexOf(';') + 1)` made a dead letter of `a;`.

**Cause.** cel-java refuses that offset, and only the form without one had been replaced.

**Fix.** Both forms with an offset accept it, as `substring` does.

**Test.** `ExpressionTest`.

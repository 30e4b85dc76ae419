# A comment in a folded expression hid the next line

**Found by** a review of the formats.

**How it showed.** Under `filter: >`, the lines `a // first` and `&& b` meant only `a`.

**Cause.** YAML joins the lines of folded, plain and quoted scalars, and a comment runs to the end of the joined line.

**Fix.** `FoldedComments` compares each comment with the source. One that spans lines is refused, and the message names the style `|`.

**Cost.** A comment that is wrapped without a second `//` is refused too.

**Test.** `GraphFileTest.refusesValuesThatYamlChanges` and `keepsValuesAsWritten`.

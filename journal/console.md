# Web console

**Noticing a filter that drops everything.** Half-second rates miss a source that sends in bursts, and total counts hide
a recent stop behind earlier output. Each junction now counts the records read since its last output. A fixed threshold
on that count would flag filters for rare events, so the server compares it with the junction's earlier pass ratio.

**Numbers in the editor.** `JSON.parse` turns `1.0` into `1` and rounds 64-bit integers, which would change a constant's
type in a node that the user did not touch. So the server renders and parses the YAML, and the console keeps the
text of such numbers (see [the editor](console-editor.md)). A browser test covers both cases.

**Large graphs.** 400 cards in one rank are 40,000 pixels high. The console draws one pipeline at a time and groups
fan-outs and fan-ins above 12. Cards are HTML links above Cytoscape's canvas, whose own labels have one style and cannot
be focused or searched.

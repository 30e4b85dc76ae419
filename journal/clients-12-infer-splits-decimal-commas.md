# clients-12: `schema infer` took decimal commas for delimiters

**Found by** an independent test of the formats.

**How it showed.** Below `Time;Energy, kWh;Voltage, V`, each reading was split into two fields.

**Cause.** Both delimiters gave a regular table, and the comma won.

**Fix.** Another delimiter wins if its table has a header and numbers with decimal commas. Also, if no column matches a drafted field by name, one
`column.` option uses its text, so that `send` finds the header.

**Cost.** None.

**Test.** `AmbiguousInputTest.infersTheDelimiterOfATableWithDecimalCommas`.

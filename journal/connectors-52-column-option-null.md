# connectors-52: after an upgrade, an unchanged source stored null

**Found by** an independent test of the fix of clients-27.

**How it showed.** With `column.kwh: energy` and `ignoreUnknown`, the meters that publish `kwh` lost their values.

**Cause.** That fix stopped matching the field's own name, for stored definitions too.

**Fix.** A source reads the field's own name in a record that lacks the column. A record with both takes the column.

**Cost.** Such JSON records take the slower decoder. HTTP requests and `send` keep the rule of clients-27.

**Test.** `AmbiguousInputTest.fallsBackToTheFieldNameOnlyWithoutTheColumn` and `MessageDecodersTest`.

# clients-18: without a UTF-8 locale, options were garbled

Found by an independent test of the clients. Two meters with umlauts in their names got one key.

**Cause.** The JVM decodes its arguments by the locale, and replaces what it cannot decode.

**Fix.** The launcher selects `C.UTF-8` in place of an ASCII or missing locale, and every command refuses an argument with a replacement character.

**Test.** `SenderTest.refusesAnOptionThatTheLocaleCouldNotDecode`.

**Cost.** An argument that really contains U+FFFD is refused.

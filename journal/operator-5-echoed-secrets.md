# operator-5, connectors-8: an echoed secret appeared in the status and in dead letters

**Found.** Independent tests of the operator's tools and of the connectors, with a sink that quoted a cookie, or a token with
an escaped slash.

**Cause.** Only the text after a secret's last space was replaced, and only literally.

**Fix.** `SecretRedactor` searches the answer before and after up to three rounds of unescaping, ignoring case. It looks for
the whole secret, its parts, its base64 and hex, the contents of Basic credentials, and any ten consecutive letters and
digits. Passwords of Kafka, MQTT and PostgreSQL take the same path. Dead letters that were stored earlier are not rewritten.

**Cost.** Unrelated text that equals a part of a secret is hidden too.

**Test.** `SecretRedactorTest`.

# external-14: MQTT presented no EdDSA certificate

**Found by** an independent test of the connectors.

**Symptom.** The broker answered with `TLSV1_ALERT_CERTIFICATE_REQUIRED`.

**Cause.** The client library selects BoringSSL.

**Fix.** With a client certificate, the link gets the TLS context of the HTTP and native sinks, which uses the JDK's provider.

**Test.** `ClientCertificateTest.presentsAnEdDsaKeyToAnMqttBroker`.

**Cost.** It depends on the library's internal configuration class.

**Why no generator reached it.** Kinds of key were tested only with HTTP.

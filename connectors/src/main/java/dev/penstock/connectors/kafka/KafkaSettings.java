package dev.penstock.connectors.kafka;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.session.AccessSettings;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.session.SessionThread.Session;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;

/** The properties that the Kafka source and sink share. */
record KafkaSettings(List<String> brokers, String saslMechanism, AccessSettings access) {
  private static final List<String> MECHANISMS = List.of("PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512");

  static KafkaSettings read(PropertyReader properties) {
    List<String> brokers = properties.readList("brokers", KafkaSettings::checkBroker);
    String mechanism = properties.readChoice("sasl", MECHANISMS, "");
    AccessSettings access = AccessSettings.read(properties);
    if (mechanism.isEmpty() != access.username().isEmpty()
        || mechanism.isEmpty() != (access.password() == null)) {
      properties.addProblem("sasl", "Expected all of sasl, username and password, or none");
    }
    return new KafkaSettings(brokers, mechanism, access);
  }

  static String checkTopic(String topic) {
    if (!topic.matches("[A-Za-z0-9._-]{1,249}") || topic.matches("\\.\\.?")) {
      throw new IllegalArgumentException(
          "Expected a topic name of 1 to 249 letters, digits, '.', '_' or '-'");
    }
    return topic;
  }

  /** Returns the configuration for the clients of {@code session}. */
  Properties createClientConfig(Session session) {
    return createClientConfig(session, session.getCredentials());
  }

  Properties createClientConfig(Session session, Credentials credentials) {
    return createClientConfig(
        credentials, refusal -> session.reportWarning(refusal, Duration.ofSeconds(30)));
  }

  /**
   * Returns the configuration that every kind of client takes.
   *
   * @param refusalListener learns of oversized responses to the clients that this thread creates
   */
  Properties createClientConfig(Credentials credentials, Consumer<String> refusalListener) {
    ResponseSizeLimit.installLimit(refusalListener);
    Properties config = new Properties();
    config.put("bootstrap.servers", String.join(",", brokers));
    config.put("enable.metrics.push", "false");
    config.put("metric.reporters", "");
    String transport = access.tls().enabled() ? "SSL" : "PLAINTEXT";
    config.put("security.protocol", saslMechanism.isEmpty() ? transport : "SASL_" + transport);
    if (access.tls().enabled()) {
      config.put("ssl.engine.factory.class", KafkaEngineFactory.class);
      config.put(KafkaEngineFactory.CONTEXT_PROPERTY, credentials.tls().createSslContext());
    }
    if (!saslMechanism.isEmpty()) {
      config.put("sasl.mechanism", saslMechanism);
      config.put(
          "sasl.jaas.config",
          "org.apache.kafka.common.security.%s required username=%s password=%s;"
              .formatted(
                  saslMechanism.equals("PLAIN")
                      ? "plain.PlainLoginModule"
                      : "scram.ScramLoginModule",
                  quoteJaasValue(access.username()),
                  quoteJaasValue(credentials.password())));
    }
    return config;
  }

  private static String checkBroker(String address) {
    Transport.parseAddress(address);
    return address;
  }

  private static String quoteJaasValue(String value) {
    String escaped = value.replace("\\", "\\\\").replace("\"", "\\\"");
    return '"' + escaped.replace("\n", "\\n").replace("\r", "\\r") + '"';
  }
}

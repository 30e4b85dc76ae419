package dev.penstock.connectors.mqtt;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.session.AccessSettings;
import java.net.InetSocketAddress;

/** The properties that the MQTT source and sink share. */
record MqttSettings(InetSocketAddress address, boolean isVersion5, AccessSettings access) {
  private static final int MAX_TOPIC_LENGTH = 1000;

  static MqttSettings read(PropertyReader properties) {
    InetSocketAddress address = properties.readRequired("address", Transport::parseAddress);
    String version = properties.readValue("version").asString("5");
    if (!version.equals("5") && !version.equals("3.1.1")) {
      properties.addProblem("version", "Expected 5 or 3.1.1");
    }
    return new MqttSettings(
        address == null ? InetSocketAddress.createUnresolved("", 0) : address,
        version.equals("5"),
        AccessSettings.read(properties));
  }

  static String checkTopic(String topic) {
    if (!topic.matches("[^\\p{Cc}+#$][^\\p{Cc}+#]*") || topic.length() > MAX_TOPIC_LENGTH) {
      throw new IllegalArgumentException(
          "Expected a topic of 1 to 1000 characters, without '+', '#' or a leading '$'");
    }
    return topic;
  }

  static String checkFilter(String filter) {
    if (filter.isEmpty()
        || filter.length() > MAX_TOPIC_LENGTH
        || !filter.matches("(?:(?:\\+|[^\\p{Cc}+#/]*+)/)*+(?:[+#]|[^\\p{Cc}+#/]*)")) {
      throw new IllegalArgumentException(
          "Expected a topic filter of 1 to 1000 characters, with '+' only as a whole level and '#' only as the last");
    }
    return filter;
  }

  String formatUrl() {
    return (access.tls().enabled() ? "mqtts://" : "mqtt://")
        + address.getHostString()
        + ":"
        + address.getPort();
  }
}

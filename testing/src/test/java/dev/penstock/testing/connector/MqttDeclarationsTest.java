package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.data.Schema;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class MqttDeclarationsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          source | "topics": ["a"], "identity": ["meter"] | source.redelivery
          source | "topics": ["a"], "identity": ["meter"], "redelivery": "deliver" | ''
          source | "topics": ["a/+", "b/#"], "identity": ["meter", "time"] | ''
          source | "topics": ["a/#", "+/alarm"], "identity": ["meter", "time"] | source.topics
          sink   | "topic": "a", "version": "3.1.1" | sink.maxMessageBytes
          sink   | "topic": "a", "version": "3.1.1", "maxMessageBytes": "1MiB" | ''
          sink   | "topic": "a" | ''
          """)
  void namesThePropertyThatAnEditMustDeclare(String role, String properties, String expected) {
    String definition =
        "{\"key\": \"meter\", \"%s\": {\"type\": \"mqtt\", %s}}".formatted(role, properties);
    try (ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null))) {
      assertThat(
              registry.validateEdit(JsonMapper.shared().readTree(definition), Schema.of()).stream()
                  .map(problem -> problem.property())
                  .collect(Collectors.joining()))
          .isEqualTo(expected);
    }
  }
}

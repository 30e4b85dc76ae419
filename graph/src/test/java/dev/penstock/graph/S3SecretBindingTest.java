package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

final class S3SecretBindingTest {
  @ParameterizedTest
  @ValueSource(strings = {"endpoint", "bucket", "prefix", "accessKeyId"})
  void bindsTheSecretToTheDestinationAndUser(String property) {
    ObjectNode sink = GraphJson.MAPPER.createObjectNode().put("type", "s3").put(property, "first");
    sink.putObject("secretAccessKey").put("file", "key");

    assertThat(SecretBinding.findInConnector(sink))
        .isEqualTo(SecretBinding.findInConnector(sink.deepCopy().put("rollAfter", "5m")))
        .isNotEqualTo(SecretBinding.findInConnector(sink.deepCopy().put(property, "second")));
  }
}

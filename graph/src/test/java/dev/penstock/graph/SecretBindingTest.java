package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SecretBindingTest {
  @Test
  void bindsTheSecretOfARegistryToItsUrl() {
    assertThat(findBindings("https://a"))
        .doesNotContainAnyElementsOf(findBindings("https://b"))
        .extracting(SecretBinding::property)
        .containsExactly("schemaRegistry.token");
  }

  private static List<SecretBinding> findBindings(String url) {
    return SecretBinding.findInDefinition(
        """
        {"source": {"type": "kafka", "schemaRegistry": {"url": "%s", "token": {"file": "t"}}}}
        """
            .formatted(url));
  }
}

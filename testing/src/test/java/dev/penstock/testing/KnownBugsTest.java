package dev.penstock.testing;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

final class KnownBugsTest {
  @Test
  void expectsOnlyAFailedAssertion() {
    assertThatThrownBy(() -> expectFailure("bug-1", () -> assertThat("value").isEmpty()))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("bugId=bug-1");
    assertThatThrownBy(() ->
            expectFailure(
                "bug-1",
                () -> {
                  throw new IllegalStateException();
                }))
        .isInstanceOf(IllegalStateException.class);
    assertThatCode(() -> expectFailure("bug-1", () -> assertThat("").isEmpty()))
        .doesNotThrowAnyException();
  }
}

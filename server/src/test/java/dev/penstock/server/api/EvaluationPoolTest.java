package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class EvaluationPoolTest {
  private static final Duration MAX_WAIT = Duration.ofSeconds(30);

  private final EvaluationPool pool = new EvaluationPool("preview", 1);

  @Test
  void releasesTheThreadOfATaskWhoseResultWasCompletedEarly() {
    for (int i = 0; i < 50; i++) {
      pool.submit(() -> "late", MAX_WAIT).complete("timed out");
      assertThat(pool.submit(() -> "done", MAX_WAIT).join()).isEqualTo("done");
    }
  }

  @Test
  void refusesATaskWhileEveryThreadStaysInUse() {
    CompletableFuture<String> release = new CompletableFuture<>();
    CompletableFuture<String> first = pool.submit(release::join);

    assertThatThrownBy(pool.submit(() -> "second", Duration.ofMillis(10))::join)
        .hasMessageContaining("Too many concurrent preview requests");

    release.complete("first");
    assertThat(first.join()).isEqualTo("first");
  }
}

package dev.penstock.connectors.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetrySchedulerTest {
  @Test
  void repeatedFailuresWaitForThePipelinesShareOfRetries() {
    FairSemaphore slots = new FairSemaphore(10);
    FairSemaphore.Permit wholeShare =
        slots.acquire(new FairSemaphore.Account("dead", false), 5, () -> {});
    RetryScheduler dead = new RetryScheduler(slots, 1, "dead");
    dead.startDelay().join();
    CompletableFuture<?> retry = dead.startDelay();

    RetryScheduler other = new RetryScheduler(slots, 1, "other");
    for (int i = 0; i < 5; i++) {
      other.startDelay().join();
    }
    assertThat(other.isFailing()).isTrue();
    assertThat(retry).isNotDone();

    wholeShare.release();
    retry.join();
    await().until(() -> slots.getSpareAmount(dead.getAccount()) == 2);
  }
}

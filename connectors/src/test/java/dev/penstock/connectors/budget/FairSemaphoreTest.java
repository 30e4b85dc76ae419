package dev.penstock.connectors.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairSemaphoreTest {
  private static final FairSemaphore.Account LARGE = new FairSemaphore.Account("large", false);
  private static final FairSemaphore.Account SMALL = new FairSemaphore.Account("small", false);

  @Test
  void makesTheLargestUserWaitAndLeavesRoomForOthers() {
    FairSemaphore semaphore = new FairSemaphore(100);
    List<FairSemaphore.Permit> permits =
        Stream.generate(() -> semaphore.acquire(LARGE, 1, () -> {})).limit(1000).toList();
    assertThat(permits).filteredOn(FairSemaphore.Permit::isGranted).hasSize(50);
    assertThat(semaphore.getSpareAmount(LARGE)).isZero();

    FairSemaphore.Permit small = semaphore.acquire(SMALL, 10, () -> {});
    assertThat(small.isGranted()).isTrue();
    assertThat(small.blocksSmallerUser()).isFalse();
    FairSemaphore.Permit second = semaphore.acquire(SMALL, 35, () -> {});
    assertThat(second.isGranted()).isFalse();
    assertThat(permits.getFirst().blocksSmallerUser()).isTrue();

    permits.subList(0, 5).forEach(FairSemaphore.Permit::release);
    assertThat(second.isGranted()).isTrue();
    assertThat(permits.get(50).isGranted()).isFalse();
  }

  @Test
  void neverExceedsItsCapacityAndGrantsEveryWaiterInTheEnd() {
    Random random = new Random(1);
    FairSemaphore semaphore = new FairSemaphore(64);
    Map<FairSemaphore.Permit, Integer> amounts = new LinkedHashMap<>();
    for (int i = 0; i < 500; i++) {
      int amount = 1 + random.nextInt(random.nextInt(20) == 0 ? 64 : 4);
      amounts.put(
          semaphore.acquire(
              new FairSemaphore.Account("p" + random.nextInt(9), false), amount, () -> {}),
          amount);
    }
    while (!amounts.isEmpty()) {
      List<FairSemaphore.Permit> granted =
          amounts.keySet().stream().filter(FairSemaphore.Permit::isGranted).toList();
      assertThat(granted.stream().mapToInt(amounts::get).sum()).isBetween(1, 64);
      FairSemaphore.Permit released = granted.get(random.nextInt(granted.size()));
      amounts.remove(released);
      released.release();
      released.release();
    }
    assertThat(semaphore.getSpareAmount(LARGE)).isEqualTo(16);
  }
}

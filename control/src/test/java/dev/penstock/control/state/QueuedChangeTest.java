package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.slice.Barrier;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QueuedChangeTest {
  @Test
  void queuesTheUpgradeBehindEveryChangeThatWasPendingAtTheStop() {
    PendingRecord first = createChange(1, List.of(1024L));
    PendingRecord second = createChange(2, List.of(2048L));
    ControlState converted = new ControlState();
    List.of(first, second, createChange(3, List.of(1024L, 2048L)))
        .forEach(converted::addPendingChange);
    ControlState state = StoredSnapshot.restoreState(StoredSnapshot.captureState(converted).get());
    assertThat(state.getPendingRevision(1024)).isEqualTo(1);

    state.removePendingChange(first);
    assertThat(state.getQueuedRevision()).isEqualTo(3);
    assertThat(state.getPendingRevision(2048)).isEqualTo(2);

    state.removePendingChange(second);
    assertThat(state.getQueuedRevision()).isZero();
    assertThat(List.of(state.getPendingRevision(1024), state.getPendingRevision(2048)))
        .containsOnly(3L);
  }

  private static PendingRecord createChange(long revision, List<Long> ingestorKeys) {
    return new PendingRecord(
        revision,
        ingestorKeys.stream().map(key -> new Barrier(revision, key, null, List.of())).toList(),
        ingestorKeys,
        List.of());
  }
}

package dev.penstock.operator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

final class DeferredKeysTest {
  @Test
  void restoresClearedKeysInARollback() {
    DeferredKeys keys = new DeferredKeys();
    byte[] key = {7};
    keys.addKey(1, key, 100);
    UndoLog undoLog = new UndoLog(0);
    keys.clearKeys(undoLog);
    keys.finishBatch(Set.of(1L));
    assertThat(keys.getEarliestDueNanos()).isEqualTo(Long.MAX_VALUE);

    undoLog.rollBack();

    assertThat(keys.getEarliestDueNanos()).isEqualTo(100);
    assertThat(keys.pollKey(1, 100, null)).isEqualTo(key);
  }
}

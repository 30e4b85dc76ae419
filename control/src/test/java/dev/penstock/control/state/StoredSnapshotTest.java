package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredSnapshotTest {
  private final ControlState state = new ControlState();

  @Test
  void restoresARemovedSourceForItsIngestorAndItsSuccessor() {
    RemovedSource source = new RemovedSource(4096, 2, "p.in", true, "{}", "mqtt:meters", 8192);
    state.removedSources.update(source, true);
    ControlState restored = StoredSnapshot.restoreState(StoredSnapshot.captureState(state).get());
    assertThat(restored.removedSources.getByIngestor(4096)).containsExactly(source);
    assertThat(restored.removedSources.getByIngestor(8192)).containsExactly(source);
  }

  @Test
  void readsVersion2() {
    PendingRecord change = new PendingRecord(3, List.of(), List.of(), List.of("p.in"));
    state.addPendingChange(change);
    var stored = new StoredSnapshot.Version2(Snapshot.capture(state).get(), List.of());
    byte[] bytes = StorageFormat.encode(StoredSnapshot.Version2.class, (byte) 2, stored);
    assertThat(StoredSnapshot.restoreState(bytes).getPendingChanges()).containsExactly(change);
  }
}

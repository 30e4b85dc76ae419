package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SliceItem.RemovedSource;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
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
  void storesTheLogicOfManyNodeVersionsOnce() {

    Schema schema = Schema.of(new Field("key", FieldType.STRING, false));
    String logicJson = "{" + " ".repeat(1000) + "}";
    for (long ingestorKey = 1024; ingestorKey <= 10 * 1024; ingestorKey += 1024) {
      String source = "in" + ingestorKey;
      state.flows.addPrograms(
          List.of(
              new FlowNode(
                  source,
                  ingestorKey,
                  "p.in",
                  NodeKind.INGESTOR,
                  "{}",
                  schema,
                  schema,
                  List.of(),
                  List.of(),
                  true,
                  0,
                  null,
                  null,
                  1)));
      List<FlowRecord.Segment> segments = new ArrayList<>();
      for (long revision = 1; revision <= 10; revision++) {
        String signature = ingestorKey + "/" + revision;
        List<FlowNode.Input> inputs = List.of(new FlowNode.Input(source, "route", "/a"));
        state.flows.addPrograms(
            List.of(
                new FlowNode(
                    signature,
                    1 << 20,
                    "p.out",
                    NodeKind.EMITTER,
                    logicJson,
                    schema,
                    schema,
                    List.of(),
                    inputs,
                    false,
                    0,
                    "url",
                    null,
                    1)));
        FlowRecord.Version version =
            new FlowRecord.Version(
                signature, "url", List.of(signature, source), List.of(ingestorKey));
        segments.add(
            new FlowRecord.Segment(revision, revision + 1, version, List.of(), List.of("other")));
      }
      state.flows.put(new FlowRecord(new FlowId(1 << 20, ingestorKey), "p.in", 2, segments));
    }

    byte[] bytes = StoredSnapshot.captureState(state).get();

    assertThat(bytes.length).isLessThan(20_000);
    FlowTable restored = StoredSnapshot.restoreState(bytes).getFlows();
    assertThat(restored.getAll()).containsExactlyInAnyOrderElementsOf(state.flows.getAll());
    assertThat(restored.copyPrograms())
        .containsExactlyInAnyOrderElementsOf(state.flows.copyPrograms());
  }

  /** A new leader copies the state before its first command, while all changes wait. */
  @Test
  void copiesManyNodeVersionsInLinearTime() {
    Schema schema = Schema.of(new Field("key", FieldType.STRING, false));
    FlowNode template =
        new FlowNode(
            "",
            1024,
            "p.in",
            NodeKind.INGESTOR,
            "{}",
            schema,
            schema,
            List.of(),
            List.of(),
            true,
            0,
            null,
            null,
            1);
    var _ = StoredSnapshot.copyState(state); // Loads the classes.
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (int index = 0; index < 570_000; index++) {
      String signature = new UUID(index, index).toString();
      state.flows.addPrograms(List.of(template.deriveVersion(signature, List.of(), null)));
    }
    long builtNanos = threads.getCurrentThreadCpuTime();

    ControlState copy = StoredSnapshot.copyState(state);

    assertThat(threads.getCurrentThreadCpuTime() - builtNanos)
        .isLessThan(3 * (builtNanos - startNanos));
    assertThat(copy.flows.copyPrograms().size()).isEqualTo(570_000);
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

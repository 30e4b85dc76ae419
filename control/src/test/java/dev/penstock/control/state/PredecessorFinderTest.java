package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PredecessorFinderTest {
  private static final int SEGMENT_COUNT = 20_000;
  private static final long INGESTOR_KEY = 1024;

  private final ControlState state = new ControlState();

  /** One copy of the segment list takes at least 80,000 bytes. */
  @Test
  void copiesTheSegmentsOfALongBacklogOnce() {
    List<FlowId> ids = List.of(addFlow(3072, "first"), addFlow(4096, "second"));
    StateDelta delta = new StateDelta();
    RevisionEditor editor = new RevisionEditor(state, delta, new AssignmentEditor(state, delta));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    editor.addPredecessors(ids.subList(0, 1), 0);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertThat(state.flows.get(ids.getFirst()).segments().subList(1, SEGMENT_COUNT))
        .allMatch(segment -> segment.predecessors().size() == 1);
    assertThat(allocatedBytes / SEGMENT_COUNT).isLessThan(40_000);
  }

  /** Adds an emitter of one route, whose junction has another version in each segment. */
  private FlowId addFlow(long nodeKey, String route) {
    List<FlowRecord.Segment> segments = new ArrayList<>();
    for (long revision = 1; revision <= SEGMENT_COUNT; revision++) {
      FlowNode junction = createNode("router" + revision, 2048, List.of(), null);
      FlowNode emitter =
          createNode(
              route + revision,
              nodeKey,
              List.of(new FlowNode.Input(junction.signature(), route, "")),
              "sink");
      state.flows.addPrograms(List.of(junction, emitter));
      FlowRecord.Version version =
          new FlowRecord.Version(
              emitter.signature(),
              "sink",
              List.of(junction.signature(), emitter.signature()),
              List.of(INGESTOR_KEY));
      long closeRevision = revision == SEGMENT_COUNT ? 0 : revision + 1;
      segments.add(new FlowRecord.Segment(revision, closeRevision, version, List.of(), List.of()));
    }
    FlowId id = new FlowId(nodeKey, INGESTOR_KEY);
    state.flows.put(new FlowRecord(id, "p.in", 1, segments));
    return id;
  }

  private static FlowNode createNode(
      String signature, long nodeKey, List<FlowNode.Input> inputs, @Nullable String destination) {
    return new FlowNode(
        signature,
        nodeKey,
        "p.node" + nodeKey,
        destination == null ? NodeKind.JUNCTION : NodeKind.EMITTER,
        "{}",
        Schema.of(),
        Schema.of(),
        List.of(),
        inputs,
        false,
        0,
        destination,
        null,
        1);
  }
}

package dev.penstock.control.leader;

import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.OrderGroup;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem.RemovedSource;
import org.jspecify.annotations.Nullable;

/** Identifies a {@link SliceItem} independently of its current value. */
sealed interface SliceKey {
  record Log(long logId) implements SliceKey {}

  record Location(long logId) implements SliceKey {}

  record Task(long taskId) implements SliceKey {}

  record Flow(FlowId id) implements SliceKey {}

  /**
   * With {@code mirrored}, they are those of {@link PredecessorFinder#listMirroredSegments}. {@code
   * emitter} is the waiting one if the group has a stream for each emitter, or else null.
   */
  record Predecessors(OrderGroup group, @Nullable Emitter emitter, long revision, boolean mirrored)
      implements SliceKey {
    record Emitter(long nodeKey, String nodeId) {}

    String formatDomain() {
      return (mirrored ? "mirrored/" : "")
          + (emitter == null ? "" : emitter.nodeKey + "/" + emitter.nodeId + "/")
          + group.domain();
    }
  }

  record Preparation(long preparationId) implements SliceKey {}

  record Change(long revision) implements SliceKey {}

  record Source(RemovedSource item) implements SliceKey {}

  /** A node version, which its signature identifies and which never changes. */
  record Program(FlowNode node) implements SliceKey {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Program program && program.node.signature().equals(node.signature());
    }

    @Override
    public int hashCode() {
      return node.signature().hashCode();
    }
  }
}

package dev.penstock.engine.task;

import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.Program;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the steps of a segment whose gate is closed, up to the first that depends on what the gate
 * awaits: on the state of a lagging input, or on the order of a predecessor's keys.
 */
final class GateBypass {
  private final Lane lane;
  private final TaskOutput output;
  private final CursorKey key;
  private boolean isEnabled;
  private boolean isAligned;

  /** The segment while it has unfinished predecessors; otherwise null. */
  private SliceItem.@Nullable Segment waitingSegment;

  /** Whether the next step has a record that must follow the predecessors. */
  private boolean isAtOrderedRecord;

  GateBypass(Lane lane, TaskOutput output, CursorKey key) {
    this.lane = lane;
    this.output = output;
    this.key = key;
  }

  /**
   * Returns whether any step can pass.
   *
   * @param isSegmentAligned the result of {@link TaskOutput#admitsSegment}
   */
  boolean update(
      Program program, Gate gate, boolean isSegmentAligned, boolean ignoresPredecessors) {
    SliceItem.Segment known = lane.getSegments().findSegment(key.openRevision());
    boolean isOrdered = gate.canOpen(known, lane.getActiveRevision(), ignoresPredecessors);
    isAligned = isSegmentAligned;
    waitingSegment = isOrdered ? null : known;
    isEnabled =
        (isAligned || output.admitsUnalignedSegment(program, key.partitionId(), key.openRevision()))
            && (isOrdered
                || (hasExemptIngestors(known)
                    && !isAtOrderedRecord
                    && gate.isActive(known, lane.getActiveRevision())
                    // The time of a stream would pass the predecessors' records.
                    && program.getHolder() == null
                    && program.getNode().getLogic().relayKey() == null));
    return isEnabled;
  }

  /** Returns the result of the latest {@link #update}. */
  boolean isEnabled() {
    return isEnabled;
  }

  /** Returns whether a step of the segment may pass, while the bypass {@link #isEnabled}. */
  boolean admitsStep(Program program, Step step) {
    return (waitingSegment == null || isExempt(waitingSegment, step))
        && (isAligned
            || output.admitsUnalignedStep(program, key.partitionId(), key.openRevision(), step));
  }

  private boolean isExempt(SliceItem.Segment segment, Step step) {
    Barrier barrier = step.getEntry().getBarrier();
    if (barrier != null) {
      // Other flows wait for the end of this segment, unless the next one inherits its waits.
      SliceItem.Segment next = lane.getSegments().findSegment(barrier.revision());
      return step.getEntry().findClosingChange(key) == null
          || (next != null
              && hasExemptIngestors(next)
              && Objects.equals(next.destination(), segment.destination()));
    }
    isAtOrderedRecord =
        !Arrays.stream(step.readLogRecords())
            .filter(Objects::nonNull)
            .allMatch(rows -> isExempt(segment, rows.records()));
    return !isAtOrderedRecord;
  }

  /** A window has the id of one record, and can have those of any ingestor. */
  private static boolean isExempt(SliceItem.Segment segment, Records records) {
    Provenance provenance = Provenance.fromRecords(records);
    return IntStream.range(0, records.getRowCount())
        .allMatch(row ->
            provenance.getKind(row) != Provenance.Kind.WINDOW
                && segment
                    .exemptIngestorKeys()
                    .contains(FlowNode.getNodeKey(records.getPartitionId(row))));
  }

  private static boolean hasExemptIngestors(SliceItem.@Nullable Segment segment) {
    return segment != null && !segment.exemptIngestorKeys().isEmpty() && !segment.closesWaitCycle();
  }
}

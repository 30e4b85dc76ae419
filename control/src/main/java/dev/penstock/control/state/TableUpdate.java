package dev.penstock.control.state;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.Guard;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.Token;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.control.protocol.TokenEdit;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphDelta;
import dev.penstock.slice.LogRecovery;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One unconditional write to a table of {@link ControlState}. A null value removes its key. */
public sealed interface TableUpdate {
  record SetIdentity(int featureLevel, long historyId) implements TableUpdate {}

  record SetRestoreId(long restoreId) implements TableUpdate {}

  record SetRestores(List<RestoreGap> gaps, List<Long> sourceKeys) implements TableUpdate {}

  record PutLineage(LineageTable.Lineage lineage) implements TableUpdate {}

  record SetServer(String name, @Nullable ServerRecord server) implements TableUpdate {}

  record SetAssignment(long id, @Nullable Assignment assignment) implements TableUpdate {}

  record SetNode(long nodeKey, @Nullable NodeRecord node) implements TableUpdate {}

  record SetRecovery(long nodeKey, LogRecovery recovery) implements TableUpdate {}

  record EditGraph(GraphDelta delta) implements TableUpdate {}

  /**
   * Closes and opens the segments of the flows that the preceding {@link EditGraph} has changed.
   * They are a function of the graph, and a wide change has too many to list them.
   */
  record CutFlows(long revision) implements TableUpdate {}

  record SetProgram(String signature, @Nullable FlowNode node) implements TableUpdate {}

  /**
   * Replaces {@code removedCount} segments from {@code startIndex} by those of {@code inserted}.
   * One with an empty signature keeps the version of the segment that it replaces.
   */
  record SpliceFlow(int startIndex, int removedCount, FlowRecord inserted) implements TableUpdate {
    private static final FlowRecord.Version SAME_VERSION =
        new FlowRecord.Version("", null, List.of(), List.of());

    /** Returns the shortest splice that turns {@code oldSegments} into those of {@code flow}. */
    static SpliceFlow compute(List<FlowRecord.Segment> oldSegments, FlowRecord flow) {
      List<FlowRecord.Segment> newSegments = flow.segments();
      int start = 0;
      int oldEnd = oldSegments.size();
      int newEnd = newSegments.size();
      while (start < Math.min(oldEnd, newEnd)
          && Objects.equals(oldSegments.get(start), newSegments.get(start))) {
        start++;
      }
      while (start < Math.min(oldEnd, newEnd)
          && Objects.equals(oldSegments.get(oldEnd - 1), newSegments.get(newEnd - 1))) {
        oldEnd--;
        newEnd--;
      }
      List<FlowRecord.Segment> segments = new ArrayList<>();
      for (int index = start; index < newEnd; index++) {
        FlowRecord.Segment segment = newSegments.get(index);
        boolean keepsVersion =
            index < oldEnd
                && oldSegments.get(index).version().equals(segment.version())
                && segment.overtakenAt().isEmpty();
        segments.add(keepsVersion ? segment.withVersion(SAME_VERSION) : segment);
      }
      return new SpliceFlow(start, oldEnd - start, flow.withSegments(segments));
    }

    FlowRecord applyTo(@Nullable FlowRecord flow) {
      List<FlowRecord.Segment> segments =
          new ArrayList<>(flow == null ? List.of() : flow.segments());
      List<FlowRecord.Segment> range = segments.subList(startIndex, startIndex + removedCount);
      List<FlowRecord.Segment> removed = List.copyOf(range);
      range.clear();
      for (FlowRecord.Segment segment : inserted.segments()) {
        range.add(
            segment.version().equals(SAME_VERSION)
                ? segment.withVersion(removed.get(range.size()).version())
                : segment);
      }
      return inserted.withSegments(segments);
    }
  }

  /**
   * Gives segments the {@link RedirectedVersions} of a sink, and drops the node versions that are
   * then unused. A long backlog has too many to list them.
   */
  record RedirectSegments(FlowId flowId, String destination, String sinkJson, List<Range> ranges)
      implements TableUpdate {
    /** The segments up to {@code endIndex}, exclusive, and the emitter suffix that they get. */
    public record Range(int startIndex, int endIndex, String suffix) {}
  }

  /** A flow change with an empty signature has that of the flow's open segment. */
  record SetPendingChange(long revision, @Nullable PendingRecord change) implements TableUpdate {}

  record AddChange(ChangeRecord change) implements TableUpdate {}

  record MarkActive(long revision, long epochNanos) implements TableUpdate {}

  record AddGateTime(Report.GatePassed gate) implements TableUpdate {}

  /** Only releases before 0.4.0 write it. */
  record SetToken(String secretHash, @Nullable Token token) implements TableUpdate {}

  record EditTokens(List<TokenEdit> edits) implements TableUpdate {}

  record AddTrust(TrustPolicy addition) implements TableUpdate {}

  record AddAuditRecord(long commandId, AuditRecord auditRecord) implements TableUpdate {}

  record PutSinkUse(SinkUse use) implements TableUpdate {}

  record RemoveSinkUse(SinkUse use) implements TableUpdate {}

  record SetReceiptHolder(long ingestorKey, ReceiptHolders.@Nullable ReceiptHolder holder)
      implements TableUpdate {}

  record SetRemovedSource(RemovedSource source, boolean present) implements TableUpdate {}

  record SetGuard(long revision, Guard guard) implements TableUpdate {}

  record AddRepair(long revision, RepairEvent event) implements TableUpdate {}

  record SetReplay(String replayId, @Nullable ReplayJob replay) implements TableUpdate {}

  record SetReplayPart(Job.RunReplay job, ReplayPart part) implements TableUpdate {}
}

package dev.penstock.control.state;

import dev.penstock.control.protocol.Hashes;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A summary of the segments in which one flow may have delivered records to one destination.
 *
 * @param startRevision the last revision at which the flow came to the destination
 * @param selectionRevision the last revision at which it came there or changed its selection there
 * @param lastOpenRevision the opening revision of the newest segment
 * @param closeRevision the closing revision of that segment; 0 if it is open
 * @param selectionHash identifies the {@linkplain FlowTable#getSelection selection} of that segment
 * @param repairId identifies the command or change that took that segment away; 0 if none did
 * @param isEnded whether the flow had no other segment for the destination when this was recorded
 * @param inputsRevision the last revision at which it came there or changed {@code inputsHash}
 * @param inputsHash the {@link SharedSinkTable#hashInputs} of the newest segment
 */
public record SinkUse(
    FlowId flowId,
    String nodeId,
    String ingestorId,
    String destination,
    long startRevision,
    long selectionRevision,
    long lastOpenRevision,
    long closeRevision,
    long selectionHash,
    long repairId,
    boolean isEnded,
    long inputsRevision,
    long inputsHash) {

  /** Returns the summary of {@code previous} and {@code segment}. */
  static SinkUse addSegment(
      @Nullable SinkUse previous, FlowTable flows, FlowRecord flow, FlowRecord.Segment segment) {
    long revision = segment.openRevision();
    if (previous != null && revision < previous.lastOpenRevision) {
      return previous.withOutcome(0, false);
    }
    long selectionHash =
        Hashes.computeFingerprint(
            new TreeSet<>(flows.getSelection(segment)).toString().getBytes(StandardCharsets.UTF_8));
    long inputsHash = SharedSinkTable.hashInputs(flows, segment);
    long inputsRevision = revision;
    long startRevision = revision;
    long selectionRevision = revision;
    if (previous != null
        && (previous.closeRevision == revision || previous.lastOpenRevision == revision)) {
      startRevision = previous.startRevision;
      if (previous.inputsHash == inputsHash) {
        inputsRevision = previous.inputsRevision;
      }
      if (previous.selectionHash == selectionHash) {
        selectionRevision = previous.selectionRevision;
      }
    }
    return new SinkUse(
        flow.id(),
        flows.getProgram(segment.version().signature()).nodeId(),
        flow.ingestorId(),
        Objects.requireNonNull(segment.version().destination()),
        startRevision,
        selectionRevision,
        revision,
        segment.closeRevision(),
        selectionHash,
        0,
        false,
        inputsRevision,
        inputsHash);
  }

  SinkUse withOutcome(long newRepairId, boolean hasEnded) {
    return new SinkUse(
        flowId,
        nodeId,
        ingestorId,
        destination,
        startRevision,
        selectionRevision,
        lastOpenRevision,
        closeRevision,
        selectionHash,
        newRepairId,
        hasEnded,
        inputsRevision,
        inputsHash);
  }
}

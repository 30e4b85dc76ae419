package dev.penstock.slice;

import dev.penstock.core.data.Schema;
import dev.penstock.graph.StreamChange;
import dev.penstock.operator.state.SourceChange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one revision on one stream: an ingestor, or a junction with a {@code window} or a
 * {@code sort}. It is appended to each of the stream's partitions, and to every log downstream of
 * them.
 *
 * @param ingestor the ingestor's logic from this revision on; null if it is deleted, or a junction
 * @param flows one element for each other node whose flow from this ingestor is in scope
 * @param sharingNodeKeys the emitters, in scope or not, that are members of a {@link SharedSink}
 * @param streams the barriers of the junctions downstream
 * @param followsWindows whether it starts an ingestor that can get the remaining records of windows
 *     which a deleted one has fed
 */
public record Barrier(
    long revision,
    long ingestorKey,
    @Nullable IngestorLogic ingestor,
    List<FlowChange> flows,
    List<Long> sharingNodeKeys,
    List<JunctionChange> streams,
    boolean followsWindows) {
  public Barrier(
      long revision, long ingestorKey, @Nullable IngestorLogic ingestor, List<FlowChange> flows) {
    this(revision, ingestorKey, ingestor, flows, List.of(), List.of(), false);
  }

  public Barrier withFlows(List<FlowChange> newFlows) {
    return new Barrier(
        revision, ingestorKey, ingestor, newFlows, sharingNodeKeys, streams, followsWindows);
  }

  /** Returns the barrier of a junction downstream, which carries the others on, or null. */
  public @Nullable StreamBarrier findStream(long nodeKey) {
    for (JunctionChange stream : streams) {
      if (stream.nodeKey == nodeKey) {
        List<JunctionChange> others =
            streams.stream().filter(other -> other.nodeKey != nodeKey).toList();
        return new StreamBarrier(
            stream.createBarrier(revision, others),
            stream.inputKeys,
            stream.release,
            stream.previousRevision,
            stream.endsStream,
            stream.gainsRecords,
            stream.gainsIngestor,
            stream.sourceChanges,
            stream.excessSkewNanos);
      }
    }
    return null;
  }

  /** A {@link StreamBarrier} as the barriers upstream carry it. */
  public record JunctionChange(
      long nodeKey,
      List<FlowChange> flows,
      List<Long> sharingNodeKeys,
      List<Long> inputKeys,
      StreamChange.Release release,
      long previousRevision,
      boolean endsStream,
      boolean gainsRecords,
      boolean gainsIngestor,
      List<SourceChange> sourceChanges,
      long excessSkewNanos) {
    public Barrier createBarrier(long revision, List<JunctionChange> streams) {
      return new Barrier(revision, nodeKey, null, flows, sharingNodeKeys, streams, false);
    }
  }

  /**
   * What a partition needs to accept records.
   *
   * @param sourceJson what the source reads and how it decodes it; null without a source, and in a
   *     barrier from before release 0.3.0
   */
  public record IngestorLogic(
      Schema schema, String keyField, @Nullable String sourceJson, Map<String, String> options) {
    public IngestorLogic(Schema schema, String keyField) {
      this(schema, keyField, null, Map.of());
    }
  }

  /**
   * Closes a flow's open segment, if it has one, and opens the next.
   *
   * @param signature the new {@code FlowNode}; null if the flow is removed
   * @param inputLogKeys the node keys of the nearest log owners upstream in the new version
   * @param ingestorKeysInScope for a stateful junction, every stream whose flow through it this
   *     revision changes; otherwise empty
   * @param hasPredecessors whether the new segment waits for other flows, which the slice names
   */
  public record FlowChange(
      long nodeKey,
      @Nullable String signature,
      List<Long> inputLogKeys,
      List<Long> ingestorKeysInScope,
      boolean hasPredecessors) {
    public FlowChange withSignature(String newSignature) {
      return new FlowChange(
          nodeKey, newSignature, inputLogKeys, ingestorKeysInScope, hasPredecessors);
    }
  }
}

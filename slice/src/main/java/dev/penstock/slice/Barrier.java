package dev.penstock.slice;

import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one revision on one ingestor. It is appended to each of the ingestor's partitions,
 * and to every log downstream of them.
 *
 * @param ingestor the ingestor's logic from this revision on; null if it is deleted
 * @param flows one element for each other node whose flow from this ingestor is in scope
 * @param sharingNodeKeys the emitters, in scope or not, that are members of a {@link SharedSink}
 * @param windowChanges for junctions whose open windows are affected by changes downstream. They
 *     close no segment. One that keeps them lists the ingestors that pass it without closing a
 *     segment.
 */
public record Barrier(
    long revision,
    long ingestorKey,
    @Nullable IngestorLogic ingestor,
    List<FlowChange> flows,
    List<Long> sharingNodeKeys,
    List<FlowChange> windowChanges) {
  public Barrier(
      long revision, long ingestorKey, @Nullable IngestorLogic ingestor, List<FlowChange> flows) {
    this(revision, ingestorKey, ingestor, flows, List.of(), List.of());
  }

  public @Nullable StreamBarrier findStream(long k) {
    return null;
  }

  public @Nullable FlowChange findWindowChange(long nodeKey) {
    return windowChanges.stream()
        .filter(change -> change.nodeKey == nodeKey)
        .findAny()
        .orElse(null);
  }

  /**
   * What a partition needs to accept records.
   *
   * @param sourceJson what the source reads and how it decodes it; null without a source, and at
   *     feature level 1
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
   * @param ingestorKeysInScope for a stateful junction, every ingestor whose flow through it this
   *     revision changes; otherwise empty
   * @param hasPredecessors whether the new segment waits for other flows, which the slice names
   * @param keepsWindows whether the flow's open windows stay open
   * @param keepsOrder for a window change, whether the windows, or a stateful step or a sink behind
   *     them, continue, so that a sort must not accept older records again
   */
  public record FlowChange(
      long nodeKey,
      @Nullable String signature,
      List<Long> inputLogKeys,
      List<Long> ingestorKeysInScope,
      boolean hasPredecessors,
      boolean keepsWindows,
      boolean keepsOrder) {
    public FlowChange(
        long nodeKey,
        @Nullable String signature,
        List<Long> inputLogKeys,
        List<Long> ingestorKeysInScope,
        boolean hasPredecessors,
        boolean keepsWindows) {
      this(
          nodeKey,
          signature,
          inputLogKeys,
          ingestorKeysInScope,
          hasPredecessors,
          keepsWindows,
          false);
    }
  }
}

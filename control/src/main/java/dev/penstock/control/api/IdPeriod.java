package dev.penstock.control.api;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.penstock.graph.FlowSuffixes;
import org.jspecify.annotations.Nullable;

/**
 * The id suffixes of a flow in the revisions from its previous period to {@code beforeRevision}.
 *
 * @param destination where an emitter delivered with them; null for other nodes, and if unknown
 * @param nodeId the node's id at the end of the period, if it is known
 * @param lacksInputs whether the inputs may have had suffixes that the history does not show
 * @param sharesSink whether another emitter has used the destination; set only in the current
 *     period
 */
public record IdPeriod(
    long nodeKey,
    long ingestorKey,
    long beforeRevision,
    @Nullable String destination,
    FlowSuffixes suffixes,
    @Nullable String nodeId,
    boolean lacksInputs,
    boolean sharesSink) {
  private static final Interner<FlowSuffixes> SUFFIXES = Interners.newWeakInterner();

  /** The history keeps a period for each flow of a wide change, and most of them are alike. */
  public IdPeriod {
    destination = destination == null ? null : destination.intern();
    suffixes = SUFFIXES.intern(suffixes);
    nodeId = nodeId == null ? null : nodeId.intern();
  }

  public IdPeriod withEnd(long revision) {
    return new IdPeriod(
        nodeKey, ingestorKey, revision, destination, suffixes, nodeId, lacksInputs, sharesSink);
  }

  public IdPeriod withSharedSink() {
    return new IdPeriod(
        nodeKey, ingestorKey, beforeRevision, destination, suffixes, nodeId, lacksInputs, true);
  }

  /** Returns the period before {@code revision}, for which no change has recorded one. */
  public IdPeriod createUnrecorded(long revision, FlowSuffixes known, boolean mayHaveOthers) {
    return new IdPeriod(nodeKey, ingestorKey, revision, null, known, nodeId, mayHaveOthers, false);
  }
}

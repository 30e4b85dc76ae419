package dev.penstock.control.api;

import dev.penstock.core.data.Origin;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which records to replay to an emitter, and how.
 *
 * @param revision the one whose logic runs. A later change with the emitter in scope stops the
 *     replay
 * @param allowPartial whether to skip, instead of refusing, what the logs no longer hold
 * @param recordsPerSecond {@link #UNLIMITED} for no limit
 * @param warmUpNanos how much ingest time before the range builds the state, or {@link #UNLIMITED}
 * @param scopes the pipelines to which the author is limited; empty for no limit
 */
public record ReplayRequest(
    String nodeId,
    long revision,
    long fromRevision,
    long fromNanos,
    long beforeRevision,
    boolean allowPartial,
    long recordsPerSecond,
    @Nullable String idSuffix,
    Map<String, String> inputSuffixes,
    boolean rebuildState,
    long warmUpNanos,
    boolean installState,
    List<String> scopes) {
  public static final long UNLIMITED = Long.MAX_VALUE;

  public boolean hasStarted(Origin origin) {
    return origin.revision() >= fromRevision && origin.ingestTimeNanos() >= fromNanos;
  }

  public boolean hasEnded(Origin origin) {
    return origin.revision() >= beforeRevision;
  }

  public ReplayRequest withRevision(long newRevision) {
    return withRevisions(newRevision, beforeRevision);
  }

  /** Returns the request for all records from the start of the range on. */
  public ReplayRequest withoutEnd() {
    return withRevisions(revision, Long.MAX_VALUE);
  }

  private ReplayRequest withRevisions(long newRevision, long newBeforeRevision) {
    return new ReplayRequest(
        nodeId,
        newRevision,
        fromRevision,
        fromNanos,
        newBeforeRevision,
        allowPartial,
        recordsPerSecond,
        idSuffix,
        inputSuffixes,
        rebuildState,
        warmUpNanos,
        installState,
        scopes);
  }
}

package dev.penstock.engine.protocol;

import dev.penstock.engine.api.Claim;
import dev.penstock.engine.api.Inspector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query of a data server's state, or its answer. */
public sealed interface InspectionMessage {
  long requestId();

  /**
   * Asks for a {@link StatusAnswer}. Only if {@code mergesCursors}, {@code splitRevisions} applies.
   */
  record StatusQuery(
      long requestId, @Nullable String nodeId, boolean mergesCursors, List<Long> splitRevisions)
      implements InspectionMessage {}

  /** Asks for a {@link LettersAnswer}. */
  record LettersQuery(long requestId, String nodeId, long offset) implements InspectionMessage {}

  /** A server's tasks and logs. */
  record StatusAnswer(long requestId, Inspector.ServerStatus status) implements InspectionMessage {}

  /** A page of dead letters. */
  record LettersAnswer(long requestId, Inspector.DeadLetterPage page)
      implements InspectionMessage {}

  /** Asks for a {@link Done} once dead letters are purged. */
  record PurgeRequest(long requestId, String nodeId, long endOffset) implements InspectionMessage {}

  /** Asks for an {@link EntriesAnswer}. */
  record EntriesQuery(long requestId, long logId, long offset, int maxBytes, boolean allowsFollower)
      implements InspectionMessage {}

  /** Asks for a {@link DeliveryAnswer}. */
  record DeliveryQuery(long requestId, Inspector.DeliveryRequest request)
      implements InspectionMessage {}

  /** Asks for a {@link Done} once the log has committed the fences. */
  record FenceRequest(long requestId, long logId, List<Claim> claims)
      implements InspectionMessage {}

  /** The request has had its effect. */
  record Done(long requestId) implements InspectionMessage {}

  /** A page of a log's entries. */
  record EntriesAnswer(long requestId, Inspector.EntryPage page) implements InspectionMessage {}

  /** The outcome of a delivery. */
  record DeliveryAnswer(long requestId, Inspector.DeliveryResult result)
      implements InspectionMessage {}

  /** The server cannot answer. */
  record Failure(long requestId, String detail) implements InspectionMessage {}

  record StateRequest(long requestId, long logId, long revision, byte[] delta)
      implements InspectionMessage {}
}

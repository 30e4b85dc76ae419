package dev.penstock.engine.protocol;

import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.entry.StateUpdate.UnsentRequest;
import java.util.List;

/** The protocol by which a partition forwards the shares of a request to its siblings. */
public sealed interface OutboxMessage {
  /** Asks a partition to append the only share of {@code request} once. */
  record Append(long senderId, UnsentRequest request) implements OutboxMessage {}

  /** The answer of {@code partitionId} to the outbox of {@code senderId}. */
  record Reply(
      long senderId, long partitionId, String producerId, long sequence, AppendResult result)
      implements OutboxMessage {}

  /**
   * Asks whether {@code partitionId} would still refuse a share because it is full. If so, the
   * answer is a {@link Reply} with that refusal. Level 2.
   */
  record SpaceQuery(long senderId, long partitionId, String producerId, long sequence)
      implements OutboxMessage {}

  /** Answers {@code query} by asking for the share. */
  record ShareRequest(SpaceQuery query) implements OutboxMessage {}

  /**
   * Asks {@code partitionId}, which gives these producers' verdicts, whether they have expired.
   * Level 2.
   */
  record ExpiryQuery(long senderId, long partitionId, List<String> producerIds)
      implements OutboxMessage {}

  /** The answer to the query of the partition {@code senderId}. */
  record ExpiryDecision(long senderId, List<String> expiredIds, List<String> activeIds)
      implements OutboxMessage {}
}

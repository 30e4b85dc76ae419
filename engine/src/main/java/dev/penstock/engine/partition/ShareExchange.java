package dev.penstock.engine.partition;

import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.StateUpdate.UnsentRequest;
import dev.penstock.engine.protocol.OutboxMessage;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.Network;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Connects this server's outboxes to other partitions' primaries. Used only on the event loop. */
final class ShareExchange {
  private final Partitions appender;
  private final Map<Long, Partition> partitions;
  private final Network.Endpoint<OutboxMessage> endpoint;
  private final Map<Long, String> primaries = new TreeMap<>();

  /** The local partitions that have sent a share. */
  private final TreeSet<Long> senderIds = new TreeSet<>();

  ShareExchange(Network network, Partitions appender, Map<Long, Partition> partitions) {
    this.appender = appender;
    this.partitions = partitions;
    endpoint = network.openEndpoint(OutboxMessage.class, this::handleMessage);
    network.addPeerListener((server, _) ->
        primaries.forEach((logId, primary) -> {
          if (primary.equals(server)) {
            retryShares(logId);
          }
        }));
  }

  void setPrimary(long logId, @Nullable String primary) {
    primaries.compute(logId, (_, _) -> primary);
    retryShares(logId);
  }

  void sendShare(long partitionId, OutboxMessage.Append message) {
    senderIds.add(message.senderId());
    sendMessage(partitionId, message);
  }

  void sendMessage(long partitionId, OutboxMessage message) {
    String primary = primaries.get(partitionId);
    if (primary != null) {
      endpoint.send(primary, Network.Lane.LIVE, message);
    }
  }

  void removeSender(long partitionId) {
    senderIds.remove(partitionId);
  }

  private void retryShares(long partitionId) {
    long firstId = FlowNode.getNodeKey(partitionId);
    for (long senderId : senderIds.subSet(firstId, firstId + FlowNode.MAX_PARTITION_COUNT)) {
      Partition sender = partitions.get(senderId);
      if (sender != null) {
        sender.getOutbox().retryShares(partitionId);
      }
    }
  }

  private void handleMessage(String server, OutboxMessage message) {
    switch (message) {
      case OutboxMessage.Append(long senderId, var request) ->
          appendShare(server, senderId, request);
      case OutboxMessage.ExpiryQuery query ->
          Optional.ofNullable(partitions.get(query.partitionId()))
              .ifPresent(partition -> partition.getExpiry().answerQuery(query));
      case OutboxMessage.ExpiryDecision decision ->
          Optional.ofNullable(partitions.get(decision.senderId()))
              .ifPresent(partition -> partition.getExpiry().applyDecision(decision));
      case OutboxMessage.SpaceQuery query ->
          endpoint.send(server, Network.Lane.LIVE, answerSpaceQuery(query));
      case OutboxMessage.ShareRequest(var query) ->
          Optional.ofNullable(partitions.get(query.senderId()))
              .ifPresent(partition -> partition.getOutbox().onShareRequest(query));
      case OutboxMessage.Reply reply -> {
        Partition sender = partitions.get(reply.senderId());
        if (sender != null) {
          sender.getOutbox().onReply(reply);
        }
      }
    }
  }

  private OutboxMessage answerSpaceQuery(OutboxMessage.SpaceQuery query) {
    Partition partition = partitions.get(query.partitionId());
    Partitions.AppendResult refusal =
        partition == null ? null : partition.findSpaceRefusal(query.producerId(), query.sequence());
    return refusal == null
        ? new OutboxMessage.ShareRequest(query)
        : new OutboxMessage.Reply(
            query.senderId(), query.partitionId(), query.producerId(), query.sequence(), refusal);
  }

  private void appendShare(String server, long senderId, UnsentRequest request) {
    EncodedShare share = request.shares().getFirst();
    long partitionId = share.partitionId();
    String producerId = request.producerId();
    long sequence = request.sequence();
    appender.append(
        new AppendRequest(
            partitionId,
            producerId,
            sequence,
            -1,
            request.contentHash(),
            BatchCodec.decode(request.schema(), ByteBuffer.wrap(share.rows())),
            request.revision(),
            List.of(),
            request.verdictOffset()),
        result ->
            endpoint.send(
                server,
                Network.Lane.LIVE,
                new OutboxMessage.Reply(senderId, partitionId, producerId, sequence, result)));
  }
}

package dev.penstock.engine.partition;

import dev.penstock.core.data.Batch;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.StateUpdate.UnsentRequest;
import dev.penstock.engine.protocol.OutboxMessage;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects this server's outboxes to other partitions' primaries. Used only on the event loop. */
final class ShareExchange {
  private final EventLoop loop;
  private final Partitions appender;
  private final Map<Long, Partition> partitions;
  private final Network.Endpoint<OutboxMessage> endpoint;
  private final Map<Long, String> primaries = new TreeMap<>();

  /** The local partitions that have sent a share. */
  private final TreeSet<Long> senderIds = new TreeSet<>();

  private @Nullable Worker decodeWorker;

  ShareExchange(
      EventLoop loop, Network network, Partitions appender, Map<Long, Partition> partitions) {
    this.loop = loop;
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
      // A producer has one share in flight to each partition, so its shares need no common lane.
      long sizeBytes =
          message instanceof OutboxMessage.Append append
              ? EncodedShare.sumSizeBytes(append.request().shares())
              : 0;
      endpoint.send(primary, Network.selectDataLane(sizeBytes), message);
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
          receiveShare(server, senderId, request);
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

  private void receiveShare(String server, long senderId, UnsentRequest request) {
    byte[] rows = request.shares().getFirst().rows();
    Supplier<Batch> decoder = () -> BatchCodec.decode(request.schema(), ByteBuffer.wrap(rows));
    if (rows.length <= AppendRequest.MAX_INLINE_BYTES) {
      appendShare(server, senderId, request, decoder.get());
      return;
    }
    if (decodeWorker == null) {
      decodeWorker = loop.createWorker("share-decoder");
    }
    decodeWorker.submit(
        decoder::get,
        batch -> appendShare(server, senderId, request, batch),
        failure -> {
          throw new IllegalStateException("Cannot decode a share of senderId=" + senderId, failure);
        });
  }

  private void appendShare(String server, long senderId, UnsentRequest request, Batch batch) {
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
                batch,
                request.revision(),
                List.of(),
                request.verdictOffset())
            .withEncodedRows(share.rows()),
        result ->
            endpoint.send(
                server,
                Network.Lane.LIVE,
                new OutboxMessage.Reply(senderId, partitionId, producerId, sequence, result)));
  }
}

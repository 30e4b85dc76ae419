package dev.penstock.engine.source;

import dev.penstock.core.connector.Connectors;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.LocalPartitions;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.protocol.ShareMessage;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sources of the ingestors whose partition 0 serves here, and the receiver of the shares that
 * sources forward to other partitions. Used only on the event loop.
 */
public final class LocalSources {
  /** The entry points prefix their producer ids with one letter, so none equals this. */
  private static final String PRODUCER_ID = "source";

  private final EventLoop loop;
  private final LocalPartitions partitions;
  private final Connectors connectors;
  private final Network.Endpoint<ShareMessage> endpoint;
  private final SourceHandover handover;
  private final Map<Long, String> primaries = new TreeMap<>();
  private final Map<Long, SourceRunner> runners = new TreeMap<>();

  /** The first partitions that serve here and have had no source in this generation. */
  private final Map<Long, Partition> candidates = new TreeMap<>();

  public LocalSources(
      EventLoop loop, Network network, LocalPartitions partitions, Connectors connectors) {
    this.loop = loop;
    this.partitions = partitions;
    this.connectors = connectors;
    endpoint = network.openEndpoint(ShareMessage.class, this::handleMessage);
    handover = new SourceHandover(loop, partitions, connectors, this::sendToPrimary);
    partitions.getActivation().addFirstBarrierHook(handover::runAfterHandover);
    partitions.getActivation().setDeletionHook(handover::runAfterFinish);
    network.addPeerListener((server, _) -> onPeerReset(server));
  }

  public void onServing(long logId) {
    Partition partition = partitions.findPartition(logId);
    if (partition != null && FlowNode.getNodeKey(logId) == logId && !tryStartRunner(partition)) {
      candidates.put(logId, partition);
    }
  }

  public void onDeposed(long logId) {
    candidates.remove(logId);
    handover.cancelHandover(logId);
    SourceRunner runner = runners.remove(logId);
    if (runner != null) {
      runner.close();
    }
  }

  /** Starts, replaces or stops sources after the slice has changed. */
  public void applyChanges() {
    runners.values().forEach(SourceRunner::advance);
    candidates.values().removeIf(this::tryStartRunner);
  }

  public void setPrimary(long logId, @Nullable String primary) {
    primaries.compute(logId, (_, _) -> primary);
    runOnOutbox(logId, ShareOutbox::scheduleRetry);
  }

  /** Adds the status of the source of {@code nodeId}, or of every source if it is null. */
  public void collectStatuses(@Nullable String nodeId, List<Inspector.TaskStatus> statuses) {
    runners.values().stream()
        .map(SourceRunner::getStatus)
        .filter(status -> nodeId == null || status.nodeId().equals(nodeId))
        .forEach(statuses::add);
  }

  /** A runner without a source is harmless, so a search of the text saves parsing it. */
  private boolean tryStartRunner(Partition partition) {
    ServingLog log = partition.getLog();
    if (!log.getItem().definitionJson().contains("\"source\"")
        && log.getWriter().getState().getSource().listUnsentShares().isEmpty()) {
      return false;
    }
    SourceRunner runner = new SourceRunner(loop, partition, connectors, this::sendToPrimary);
    runners.put(log.getLogId(), runner);
    partition.setBarrierListener(runner::advance);
    runner.advance();
    return true;
  }

  private void sendToPrimary(long partitionId, ShareMessage message) {
    String primary = primaries.get(partitionId);
    if (primary != null) {
      endpoint.send(primary, Network.Lane.LIVE, message);
    }
  }

  private void onPeerReset(String server) {
    primaries.forEach((logId, primary) -> {
      if (primary.equals(server)) {
        runOnOutbox(logId, ShareOutbox::scheduleRetry);
      }
    });
  }

  private void runOnOutbox(long partitionId, Consumer<ShareOutbox> action) {
    SourceRunner runner = runners.get(FlowNode.getNodeKey(partitionId));
    ShareOutbox outbox = runner == null ? null : runner.findOutbox(partitionId);
    if (outbox != null) {
      action.accept(outbox);
    }
  }

  private void handleMessage(String server, ShareMessage message) {
    switch (message) {
      case ShareMessage.Reply reply -> runOnOutbox(reply.partitionId(), o -> o.onReply(reply));
      case ShareMessage.ProgressRequest request ->
          handover.answerRequest(request, reply -> endpoint.send(server, Network.Lane.LIVE, reply));
      case ShareMessage.Progress progress -> handover.applyProgress(progress);
      case ShareMessage.Append(var share) ->
          appendShare(
              share,
              refusal ->
                  endpoint.send(
                      server,
                      Network.Lane.LIVE,
                      new ShareMessage.Reply(share.partitionId(), share.offset(), refusal)));
    }
  }

  /** A share waits for the barrier under whose schema it was decoded. */
  private void appendShare(StateUpdate.UnsentShare share, Consumer<@Nullable String> reply) {
    Partition partition = partitions.findPartition(share.partitionId());
    if (partition == null || partition.getRevision() < share.revision()) {
      reply.accept("A partition does not serve revision " + share.revision() + " yet");
      return;
    }
    Batch batch = BatchCodec.decode(share.schema(), ByteBuffer.wrap(share.rows()));
    partitions.append(
        new AppendRequest(share.partitionId(), PRODUCER_ID, share.offset(), -1, 0, batch, true),
        result ->
            reply.accept(
                result instanceof AppendResult.Refused refused
                        && refused.reason() != Partitions.Reason.SEQUENCE_TOO_OLD
                    ? refused.detail()
                    : null));
  }
}

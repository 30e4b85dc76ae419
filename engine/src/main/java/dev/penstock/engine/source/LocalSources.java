package dev.penstock.engine.source;

import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.LocalPartitions;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.protocol.ShareMessage;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sources of the ingestors whose partition 0 serves here. Used only on the event loop. */
public final class LocalSources {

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
    if (!log.getItem().definitionJson().contains("\"source\"")) {
      return false;
    }
    SourceRunner runner = new SourceRunner(loop, partition, connectors);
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

  private void handleMessage(String server, ShareMessage message) {
    switch (message) {
      case ShareMessage.ProgressRequest request ->
          handover.answerRequest(request, reply -> endpoint.send(server, Network.Lane.LIVE, reply));
      case ShareMessage.Progress progress -> handover.applyProgress(progress);
    }
  }
}

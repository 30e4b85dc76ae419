package dev.penstock.engine.source;

import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.LocalPartitions;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.protocol.SourceMessage;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sources of the ingestors whose partition 0 serves here. Used only on the event loop. */
public final class LocalSources {

  private final EventLoop loop;
  private final LocalPartitions partitions;
  private final Connectors connectors;
  private final Network.Endpoint<SourceMessage> endpoint;
  private final SourceHandover handover;
  private final Map<Long, String> primaries = new TreeMap<>();
  private final Map<Long, SourceRunner> runners = new TreeMap<>();

  /** The first partitions that serve here and have had no source in this generation. */
  private final Map<Long, Partition> candidates = new TreeMap<>();

  public LocalSources(
      EventLoop loop,
      Network network,
      LocalPartitions partitions,
      Connectors connectors,
      Consumer<Report> reports) {
    this.loop = loop;
    this.partitions = partitions;
    this.connectors = connectors;
    endpoint = network.openEndpoint(SourceMessage.class, this::handleMessage);
    handover = new SourceHandover(loop, partitions, connectors, this::sendToPrimary, reports);
  }

  public SourceHandover getHandover() {
    return handover;
  }

  public void onServing(long logId) {
    handover.startAttempts();
    Partition partition = partitions.findPartition(logId);
    if (partition != null && FlowNode.getNodeKey(logId) == logId && !tryStartRunner(partition)) {
      candidates.put(logId, partition);
    }
  }

  public void onDeposed(long logId) {
    candidates.remove(logId);
    handover.cancelAttempts(logId);
    SourceRunner runner = runners.remove(logId);
    if (runner != null) {
      runner.close();
    }
  }

  /** Starts, replaces or stops sources after a slice update with {@code upserts}. */
  public void applyChanges(List<SliceItem> upserts) {
    runners.values().forEach(SourceRunner::advance);
    for (SliceItem item : upserts) {
      if (item instanceof SliceItem.Log log) {
        checkCandidate(log.assignment().logId());
      } else if (item instanceof SliceItem.RemovedSource source) {
        checkCandidate(source.finisherKey());
      }
    }
    handover.startAttempts();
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

  private void checkCandidate(long logId) {
    Partition partition = candidates.get(logId);
    if (partition != null && tryStartRunner(partition)) {
      candidates.remove(logId);
    }
  }

  /** A runner without a source is harmless, so a search of the text saves parsing it. */
  private boolean tryStartRunner(Partition partition) {
    ServingLog log = partition.getLog();
    if (!log.getItem().definitionJson().contains("\"source\"")
        && !handover.isFinisher(log.getLogId())) {
      return false;
    }
    SourceRunner runner = new SourceRunner(loop, partition, connectors, handover);
    runners.put(log.getLogId(), runner);
    partition.setBarrierListener(runner::advance);
    runner.advance();
    return true;
  }

  private void sendToPrimary(long partitionId, SourceMessage message) {
    String primary = primaries.get(partitionId);
    if (primary != null) {
      endpoint.send(primary, Network.Lane.LIVE, message);
    }
  }

  private void handleMessage(String server, SourceMessage message) {
    switch (message) {
      case SourceMessage.ProgressRequest request ->
          handover.answerRequest(
              request.source(), reply -> endpoint.send(server, Network.Lane.LIVE, reply));
      case SourceMessage.Progress progress -> handover.applyProgress(progress);
    }
  }
}

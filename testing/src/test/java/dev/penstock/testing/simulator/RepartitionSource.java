package dev.penstock.testing.simulator;

import dev.penstock.client.protocol.Share;
import dev.penstock.control.api.IngestorLocation;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.FlowNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A native producer of a {@link RepartitionRun}. It has one batch in flight, and divides again what
 * a closed partition has not accepted.
 */
final class RepartitionSource {
  /** The {@code number}-th distinct record of a key, from 1. A source sends some twice. */
  record Row(Object key, long number, long timeNanos) {}

  /** The id of the first copy of each row. */
  final Map<Row, String> idsByRow = new LinkedHashMap<>();

  final Map<Row, Long> revisionsByRow = new HashMap<>();
  private SimulatedCluster cluster;
  private final String ingestorId;
  private final String producerId;
  private final Schema schema;
  private IngestorLocation location;
  private long nextSequence;

  RepartitionSource(SimulatedCluster cluster, String ingestorId, String name, Schema schema) {
    this.cluster = cluster;
    this.ingestorId = ingestorId;
    this.schema = schema;
    producerId = Partitions.NATIVE_PRODUCER_PREFIX + name;
    location = cluster.await(member -> member.control().locateIngestor(ingestorId));
  }

  /**
   * Continues with a restored cluster as {@code docs/backup.md} says. Forgets the rows that the
   * backup lacks, and returns them.
   */
  List<Row> moveToCluster(SimulatedCluster restored, Set<String> nextIds, long revision) {
    cluster = restored;
    location = cluster.await(member -> member.control().locateIngestor(ingestorId));
    Map<String, Long> nextNumbers =
        nextIds.stream()
            .map(id -> id.split("-", 2))
            .collect(Collectors.toMap(id -> id[0], id -> Long.parseLong(id[1])));
    List<Row> missingRows = new ArrayList<>();
    idsByRow.forEach((row, id) -> {
      String[] parts = id.split("-", 2);
      Long nextNumber = nextNumbers.get(parts[0]);
      if (nextNumber == null
          ? revisionsByRow.get(row) > revision
          : Long.parseLong(parts[1]) >= nextNumber) {
        missingRows.add(row);
      }
    });
    missingRows.forEach(idsByRow::remove);
    return missingRows;
  }

  void sendRows(List<Row> rows, Runnable onAccepted) {
    Batch batch =
        Batch.fromRows(
            schema,
            rows.stream()
                .map(row -> List.of(row.key, row.number, row.key + "/" + row.number, row.timeNanos))
                .toList());
    List<Share> shares = Share.splitBatch(batch, "key", location.primaries().size());
    Set<Integer> pendingIndexes =
        shares.stream().map(Share::partitionIndex).collect(Collectors.toSet());
    List<Row> returnedRows = new ArrayList<>();
    if (shares.isEmpty()) {
      onAccepted.run();
    }
    for (Share share : shares) {
      long partitionId = location.nodeKey() + share.partitionIndex();
      new Attempts(
              new AppendRequest(partitionId, producerId, nextSequence++, -1, 0, share.batch()),
              result -> {
                for (int i = 0; i < share.sourceRows().length; i++) {
                  Row row = rows.get(share.sourceRows()[i]);
                  if (result instanceof AppendResult.Accepted receipt) {
                    revisionsByRow.putIfAbsent(row, receipt.revision());
                    idsByRow.putIfAbsent(
                        row, Origin.getIdPrefix(partitionId) + (receipt.firstRecordNumber() + i));
                  } else {
                    returnedRows.add(row);
                  }
                }
                pendingIndexes.remove(share.partitionIndex());
                if (pendingIndexes.isEmpty()) {
                  sendRows(returnedRows, onAccepted);
                }
              })
          .sendRequest();
    }
  }

  /** Repeats one request on all servers until it has a final answer. A third of those are lost. */
  private final class Attempts {
    final AppendRequest request;
    final Consumer<AppendResult> onAnswer;
    int attemptCount;
    boolean isAnswered;

    Attempts(AppendRequest request, Consumer<AppendResult> onAnswer) {
      this.request = request;
      this.onAnswer = onAnswer;
    }

    void sendRequest() {
      if (isAnswered) {
        return;
      }
      if (attemptCount++ > 0) {
        cluster.runOn(
            cluster.pickDataServer(),
            member -> {
              var _ = member.control().locateIngestor(ingestorId).thenAccept(this::followLocation);
            });
      }
      AppendRequest attempt =
          FlowNode.getNodeKey(request.partitionId()) == location.nodeKey()
              ? request
              : createLookup();
      cluster.dataServers.forEach(server ->
          cluster.runOn(
              server,
              member -> member.dataPlane().getPartitions().append(attempt, this::handleResult)));
      cluster.simulation.schedule(
          Duration.ofMillis(cluster.simulation.getRandom().nextInt(5, 80)), this::sendRequest);
    }

    void followLocation(IngestorLocation found) {
      location = found.formerKeys().contains(location.nodeKey()) ? found : location;
    }

    AppendRequest createLookup() {
      String formerId = Partitions.getFormerProducerId(request.partitionId(), producerId);
      long partitionId =
          location.nodeKey() + Partitions.selectVerdictIndex(formerId, location.primaries().size());
      return new AppendRequest(partitionId, formerId, request.sequence(), -1, 0, null);
    }

    void handleResult(AppendResult result) {
      boolean isFinal =
          !(result instanceof AppendResult.Refused refused)
              || refused.reason() == Partitions.Reason.NOT_FOUND;
      if (isFinal && !isAnswered && cluster.simulation.getRandom().nextInt(3) > 0) {
        isAnswered = true;
        cluster.simulation.schedule(Duration.ZERO, () -> onAnswer.accept(result));
      }
    }
  }
}

package dev.penstock.testing.simulator;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.Operation;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Gives ingestors a {@code retention}. Those with an odd index get another one with each edit. The
 * others keep every record, which is checked at the end of a run.
 */
final class RetentionChecker {
  private static final String INGESTOR_START = "{\"kind\": \"ingestor\"";
  private static final List<String> DURATIONS = List.of("30d", "0s", "1s", "4s");
  private static final int PAGE_BYTES = 1 << 20;

  private final SimulatedCluster cluster;

  RetentionChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static List<Operation> addRetention(List<Operation> operations, RandomGenerator random) {
    return operations.stream()
        .map(operation -> {
          if (!(operation instanceof Operation.Put put)
              || !put.definitionJson().startsWith(INGESTOR_START)) {
            return operation;
          }
          String duration =
              DURATIONS.get(keepsEveryRecord(put.nodeId()) ? 0 : random.nextInt(DURATIONS.size()));
          String definition =
              "{\"retention\": \"" + duration + "\", " + put.definitionJson().substring(1);
          return new Operation.Put(put.nodeId(), definition, put.resetState());
        })
        .toList();
  }

  boolean areBackfillsFinished() {
    return cluster.dataServers.stream()
        .flatMap(server -> getUsages(server).stream())
        .noneMatch(Inspector.RetentionUsage::backfilling);
  }

  /** Returns whether the primary of each such partition can read an unbroken chain of entries. */
  boolean areRecordsRetained() {
    for (NodePlacement node : cluster.await(member -> member.control().listNodes())) {
      boolean isChecked =
          node.kind() == NodeKind.INGESTOR && !node.removed() && keepsEveryRecord(node.nodeId());
      for (int index = 0; isChecked && index < node.instances().size(); index++) {
        if (!isChainComplete(node.nodeId(), index)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean keepsEveryRecord(String nodeId) {
    return NodeSpec.getIndex(nodeId) % 2 == 0;
  }

  private boolean isChainComplete(String nodeId, int index) {
    long position = -1;
    for (long offset = 0; ; ) {
      long readOffset = offset;
      Inspector.EntryPage page =
          cluster.await(member ->
              member
                  .control()
                  .getNode(nodeId)
                  .thenCompose(node ->
                      member
                          .inspector()
                          .readEntries(
                              node.instances().get(index).primary(),
                              node.nodeKey() + index,
                              readOffset,
                              PAGE_BYTES)));
      for (byte[] payload : page.payloads()) {
        StreamHeader header = EntryFormat.readHeader(payload);
        if (header.previousPosition() != position) {
          return false;
        }
        position = header.mark().position();
      }
      offset = page.nextOffset();
      if (offset >= page.endOffset()) {
        return position == page.head().position();
      }
    }
  }

  private List<Inspector.RetentionUsage> getUsages(String server) {
    return cluster.await(member -> member.inspector().getStatus(server, null)).retentions();
  }
}

package dev.penstock.operator.step;

import com.google.common.math.IntMath;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.SourceChange;
import dev.penstock.operator.state.SourceHistory;
import dev.penstock.operator.state.SourceNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a key stops waiting for a source that a change has disconnected, for one batch.
 *
 * <p>A source without successors has ended. Any other keeps its wait until each successor has sent
 * the key, and so has a wait of its own.
 */
final class SourceSuccession {
  /** A partition or, with the id of the first, a whole node. */
  private record Id(long id, boolean isRekeyed) {}

  private final Junction.StateContext state;
  private final Map<Id, Optional<SourceChange>> disconnections = new HashMap<>();
  private final Senders noSenders = new Senders(List.of());

  SourceSuccession(Junction.StateContext state) {
    this.state = state;
  }

  /** Returns whether neither {@code source} nor a successor can send another record. */
  boolean hasEnded(KeyProgress.Source source) {
    SourceChange change = findDisconnection(source);
    return (source.isRekeyed ? change != null : state.hasEnded().test(Math.abs(source.partitionId)))
        && (change == null || noSenders.replacesNode(change));
  }

  boolean hasSuccessor(KeyProgress.Source source) {
    SourceChange change = findDisconnection(source);
    return change != null && !change.successors().isEmpty();
  }

  /** Removes the sources whose successors have sent the key. */
  void removeReplacedSources(KeyProgress progress) {
    if (progress.sources.size() > 1 && progress.sources.stream().anyMatch(this::hasSuccessor)) {
      Senders senders = new Senders(progress.sources);
      progress.sources.removeIf(source ->
          hasSuccessor(source)
              && senders.replacesPartition(new Id(Math.abs(source.partitionId), source.isRekeyed)));
    }
  }

  private @Nullable SourceChange findDisconnection(KeyProgress.Source source) {
    return findDisconnection(Math.abs(source.partitionId), source.isRekeyed);
  }

  private @Nullable SourceChange findDisconnection(long partitionId, boolean isRekeyed) {
    return disconnections
        .computeIfAbsent(
            new Id(SourceNode.getNodeKey(partitionId), isRekeyed),
            node -> {
              SourceChange stored =
                  new SourceHistory(state.store()).findChange(node.id, node.isRekeyed);
              return stored == null
                  ? Optional.ofNullable(state.lineage().findRepartitioning(node.id, node.isRekeyed))
                  : Optional.of(stored).filter(change -> !change.isConnected());
            })
        .orElse(null);
  }

  /** The partitions and nodes that have sent one key, themselves or through their successors. */
  private final class Senders {
    private final Set<Id> partitions = new HashSet<>();
    private final Set<Id> nodes = new HashSet<>();
    private final Map<Id, Boolean> replacedPartitions = new HashMap<>();
    private final Map<SourceNode, Boolean> replacedNodes = new HashMap<>();

    Senders(List<KeyProgress.Source> sources) {
      for (KeyProgress.Source source : sources) {
        long partitionId = Math.abs(source.partitionId);
        partitions.add(new Id(partitionId, source.isRekeyed));
        nodes.add(new Id(SourceNode.getNodeKey(partitionId), source.isRekeyed));
      }
    }

    boolean replacesNode(SourceChange change) {
      return testOnce(
          replacedNodes,
          change.source(),
          () -> change.successors().stream().allMatch(this::includesNode));
    }

    boolean replacesPartition(Id partition) {
      SourceChange change = findDisconnection(partition.id, partition.isRekeyed);
      return change != null
          && testOnce(
              replacedPartitions,
              partition,
              () ->
                  change.successors().stream()
                      .allMatch(successor ->
                          (change.source().partitionCount() > 1 && successor.partitionCount() > 1)
                              ? includesChildren(partition, change.source(), successor)
                              : includesNode(successor)));
    }

    private boolean includesNode(SourceNode node) {
      SourceChange change = findDisconnection(node.nodeKey(), node.isRekeyed());
      return nodes.contains(new Id(node.nodeKey(), node.isRekeyed()))
          || (change != null && replacesNode(change));
    }

    /**
     * The senders of a re-keyed partition can be in each child that overlaps it. Any record of a
     * partition is its progress, so one child suffices if no child has records of another parent.
     */
    private boolean includesChildren(Id partition, SourceNode parent, SourceNode successor) {
      int stride = IntMath.gcd(parent.partitionCount(), successor.partitionCount());
      IntStream indexes =
          IntStream.iterate(
              SourceNode.getPartitionIndex(partition.id) % stride,
              index -> index < successor.partitionCount(),
              index -> index + stride);
      IntPredicate hasSent =
          index -> {
            Id child = new Id(successor.nodeKey() + index, true);
            return partitions.contains(child) || replacesPartition(child);
          };
      return stride == parent.partitionCount()
          ? indexes.anyMatch(hasSent)
          : indexes.allMatch(hasSent);
    }

    /** Caches the result of {@code test}. A lost barrier can leave a cycle, which yields false. */
    private static <K> boolean testOnce(Map<K, Boolean> results, K key, BooleanSupplier test) {
      Boolean result = results.putIfAbsent(key, false);
      if (result == null) {
        result = test.getAsBoolean();
        results.put(key, result);
      }
      return result;
    }
  }
}

package dev.penstock.engine.task;

import dev.penstock.core.data.UnrelatedHolders;
import dev.penstock.operator.InputLineage;
import dev.penstock.operator.state.SourceChange;
import dev.penstock.operator.state.SourceNode;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link InputLineage} of the streams that a junction reads, from its slice.
 *
 * @param nextKeys for each former key of such a stream, the key that the node had next
 * @param log the junction's own
 * @param readsOnlyIngestors whether every unfinished input is the stream of an ingestor
 */
record SliceLineage(Map<Long, Long> nextKeys, SliceItem.Log log, boolean readsOnlyIngestors)
    implements InputLineage {
  /** Returns the {@code nextKeys} of {@code flows}. */
  static Map<Long, Long> mapNextKeys(Collection<SliceItem.Flow> flows) {
    Map<Long, Long> nextKeys = new HashMap<>();
    for (SliceItem.Flow flow : flows) {
      long key = flow.ingestorKey();
      for (long formerKey : flow.formerKeys()) {
        nextKeys.put(formerKey, key);
        key = formerKey;
      }
    }
    return nextKeys;
  }

  @Override
  public @Nullable SourceChange findRepartitioning(long nodeKey, boolean isRekeyed) {
    if (isRekeyed && readsOnlyIngestors) {
      // A barrier of release 0.4.0 has removed the keyed relay, and named no successor.
      return new SourceChange(
          new SourceNode(nodeKey, 1, true), false, List.of(createNode(nodeKey)));
    }
    if (isRekeyed) {
      return log.rekeyedRepartitionings().stream()
          .filter(change -> change.source().nodeKey() == nodeKey)
          .findFirst()
          .orElse(null);
    }
    Long nextKey = nextKeys.get(nodeKey);
    return nextKey == null
        ? null
        : new SourceChange(createNode(nodeKey), false, List.of(createNode(nextKey)));
  }

  @Override
  public UnrelatedHolders getUnrelatedHolders() {
    return log.unrelatedHolders();
  }

  private static SourceNode createNode(long nodeKey) {
    return new SourceNode(nodeKey, 1, false);
  }
}

package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.PredecessorFinder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sets of predecessors that some server needs, and the ingestors on which each depends. */
final class PredecessorKeyIndex {
  private final ControlState state;
  private final Map<Long, Set<SliceKey>> keysByIngestor = new HashMap<>();

  /** For the set of a junction, every ingestor that has had a closed segment in its domain. */
  private final Map<SliceKey.Predecessors, Set<Long>> ingestorsByKey = new LinkedHashMap<>();

  PredecessorKeyIndex(ControlState state) {
    this.state = state;
  }

  boolean isEmpty() {
    return keysByIngestor.isEmpty() && ingestorsByKey.isEmpty();
  }

  void updateKey(SliceKey.Predecessors key, boolean isNeeded) {
    if (!key.isJunction()) {
      long ingestorKey = key.group().ingestorKey();
      Set<SliceKey> keys = keysByIngestor.computeIfAbsent(ingestorKey, _ -> new LinkedHashSet<>());
      if (isNeeded) {
        keys.add(key);
      } else if (keys.remove(key) && keys.isEmpty()) {
        keysByIngestor.remove(ingestorKey);
      }
    } else if (isNeeded) {
      addClosedIngestors(key, ingestorsByKey.computeIfAbsent(key, _ -> new HashSet<>()));
    } else {
      ingestorsByKey.remove(key);
    }
  }

  List<SliceKey> findStaleKeys(Set<Long> staleIngestorKeys) {
    List<SliceKey> staleKeys = new ArrayList<>();
    staleIngestorKeys.forEach(key -> staleKeys.addAll(keysByIngestor.getOrDefault(key, Set.of())));
    if (!staleIngestorKeys.isEmpty()) {
      ingestorsByKey.forEach((key, ingestorKeys) -> {
        addClosedIngestors(key, ingestorKeys);
        if (!Collections.disjoint(ingestorKeys, staleIngestorKeys)) {
          staleKeys.add(key);
        }
      });
    }
    return staleKeys;
  }

  private void addClosedIngestors(SliceKey.Predecessors key, Set<Long> ingestorKeys) {
    new PredecessorFinder(state, true)
        .listClosedGroups(key.group().domain())
        .forEach(group -> ingestorKeys.add(group.ingestorKey()));
  }
}

package dev.penstock.control.state;

import com.google.common.collect.Iterables;
import dev.penstock.graph.PlanSummary;
import dev.penstock.slice.Barrier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the barriers of one change tell stateful junctions. */
final class WindowChanges {
  private final Set<FlowId> idsInScope = new HashSet<>();
  private final Set<FlowId> keptIds = new HashSet<>();
  private final Map<Long, List<Long>> ingestorKeysByJunction = new HashMap<>();
  private final Map<Long, List<Barrier.FlowChange>> changesByIngestor = new HashMap<>();

  /** {@code state} must already have the segments of {@code edit}. */
  WindowChanges(ControlState state, GraphEdit edit, @Nullable PlanSummary plan) {
    for (GraphEdit.FlowEdit flow : edit.flows()) {
      if (state.getNode(flow.id().nodeKey()).definition().state() != null) {
        addToScope(flow.id());
      }
    }
    Map<Long, List<Long>> passingKeysByJunction = new TreeMap<>();
    for (PlanSummary.Windows windows :
        plan == null ? List.<PlanSummary.Windows>of() : plan.windows()) {
      List<FlowId> ids =
          windows.ingestorKeys().stream().map(key -> new FlowId(windows.nodeKey(), key)).toList();
      if (windows.effect() != PlanSummary.WindowEffect.SPLIT) {
        keptIds.addAll(ids);
        if (windows.notifiesJunction() && state.flows.getIdsByNode(windows.nodeKey()).size() > 1) {
          ids.stream()
              .filter(id -> !idsInScope.contains(id))
              .forEach(id ->
                  passingKeysByJunction
                      .computeIfAbsent(id.nodeKey(), _ -> new ArrayList<>())
                      .add(id.ingestorKey()));
        }
      } else if (windows.notifiesJunction()) {
        ids.forEach(this::addToScope);
        ids.forEach(
            id -> addChange(id, getIngestorKeys(id.nodeKey()), false, windows.keepsOrder()));
      }
    }
    passingKeysByJunction.forEach((nodeKey, passingKeys) -> {
      for (long ingestorKey : Iterables.concat(passingKeys, getIngestorKeys(nodeKey))) {
        addChange(new FlowId(nodeKey, ingestorKey), passingKeys, true, true);
      }
    });
  }

  boolean keepsWindows(FlowId id) {
    return keptIds.contains(id);
  }

  /** Returns {@link Barrier.FlowChange#ingestorKeysInScope}. */
  List<Long> getIngestorKeys(long nodeKey) {
    return ingestorKeysByJunction.getOrDefault(nodeKey, List.of());
  }

  /** Returns {@link Barrier#windowChanges}. */
  List<Barrier.FlowChange> getChanges(long ingestorKey) {
    return changesByIngestor.getOrDefault(ingestorKey, List.of());
  }

  private void addToScope(FlowId id) {
    if (idsInScope.add(id)) {
      ingestorKeysByJunction
          .computeIfAbsent(id.nodeKey(), _ -> new ArrayList<>())
          .add(id.ingestorKey());
    }
  }

  private void addChange(
      FlowId id, List<Long> ingestorKeys, boolean keepsWindows, boolean keepsOrder) {
    changesByIngestor
        .computeIfAbsent(id.ingestorKey(), _ -> new ArrayList<>())
        .add(
            new Barrier.FlowChange(
                id.nodeKey(), null, List.of(), ingestorKeys, false, keepsWindows, keepsOrder));
  }
}

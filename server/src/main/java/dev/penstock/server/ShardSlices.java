package dev.penstock.server;

import dev.penstock.control.agent.ShardRouter;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Passes slices from the supervisor to the data plane, and caches the route of each ingestor with a
 * replica here.
 */
final class ShardSlices implements SliceConsumer {
  private final ShardRouter router;
  private final Executor firstShard;
  private final Consumer<String> routePrefetcher;
  private final Map<String, SliceItem.Log> logsByKey = new HashMap<>();

  /** {@code routePrefetcher} takes an ingestor's id, on {@code firstShard}. */
  ShardSlices(ShardRouter router, Executor firstShard, Consumer<String> routePrefetcher) {
    this.router = router;
    this.firstShard = firstShard;
    this.routePrefetcher = routePrefetcher;
  }

  @Override
  public void setFeatureLevel(int level) {
    router.setFeatureLevel(level);
  }

  @Override
  public List<Report> collectReports() {
    return router.collectReports();
  }

  @Override
  public void applySlice(List<SliceItem> upserts, List<SliceItem> removals) {
    router.applySlice(upserts, removals);
    firstShard.execute(() -> prefetchRoutes(upserts, removals));
  }

  private void prefetchRoutes(List<SliceItem> upserts, List<SliceItem> removals) {
    removals.forEach(item -> logsByKey.remove(item.getKey()));
    for (SliceItem item : upserts) {
      if (item instanceof SliceItem.Log log && log.kind() == SliceItem.LogKind.PARTITION) {
        SliceItem.Log previous = logsByKey.put(log.getKey(), log);
        // Until a new ingestor is active, the leader may answer with its predecessor's route.
        if (previous == null
            || (previous.activeRevision() == 0 && log.activeRevision() != 0)
            || !previous.assignment().primary().equals(log.assignment().primary())
            || !previous.definitionJson().equals(log.definitionJson())) {
          routePrefetcher.accept(log.nodeId());
        }
      } else if (item instanceof SliceItem.PendingChange change
          && !change.isPrefetch()
          && !change.replacedKeys().isEmpty()) {
        // The barriers close the predecessors, and the activation needs no control server.
        logsByKey.values().stream()
            .filter(log ->
                change.replacedKeys().containsKey(FlowNode.getNodeKey(log.assignment().logId())))
            .forEach(log -> routePrefetcher.accept(log.nodeId()));
      }
    }
  }
}

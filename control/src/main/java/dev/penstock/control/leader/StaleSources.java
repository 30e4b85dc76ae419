package dev.penstock.control.leader;

import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The sources whose needs must be derived again. No update is sent while one of them is due, so a
 * wide command would delay all others. Its nodes are therefore deferred, and become due in batches.
 *
 * <p>A node's tasks and flows become due together. Until then the node runs as it would on a server
 * whose slice is late.
 */
final class StaleSources {
  /** Nodes are deferred only if more sources than this become stale at once. */
  private static final int MAX_IMMEDIATE_COUNT = 2048;

  /** A node with at most this many stale sources is not deferred. */
  private static final int MAX_SMALL_NODE_COUNT = 16;

  private static final int BATCH_SIZE = 1024;

  private record Waiter(Set<Long> nodeKeys, Runnable callback) {}

  private final Predicate<SliceKey> isDeferrable;
  private final SequencedSet<SliceKey> dueSources = new LinkedHashSet<>();
  private final SequencedMap<Long, Set<SliceKey>> deferredByNodeKey = new LinkedHashMap<>();
  private final Set<Long> urgentNodeKeys = new LinkedHashSet<>();
  private List<SliceKey> newSources = new ArrayList<>();
  private List<Waiter> waiters = new ArrayList<>();

  /** A task or flow that fails {@code isDeferrable} makes its whole node due. */
  StaleSources(Predicate<SliceKey> isDeferrable) {
    this.isDeferrable = isDeferrable;
  }

  void addSource(SliceKey source) {
    newSources.add(source);
  }

  /** Makes the nodes of the sources that were added since {@link #classifySources} due. */
  void markUrgent() {
    newSources.forEach(source -> urgentNodeKeys.add(getNodeKey(source)));
  }

  /** Runs {@code callback}, which may add sources, once each of the nodes has been due. */
  void addWaiter(Set<Long> nodeKeys, Runnable callback) {
    waiters.add(new Waiter(new HashSet<>(nodeKeys), callback));
  }

  /** Makes each new source due or deferred. Call it before sending an update. */
  void classifySources() {
    List<SliceKey> sources = newSources;
    newSources = new ArrayList<>();
    Map<Long, Integer> countsByNodeKey = new HashMap<>();
    if (sources.size() > MAX_IMMEDIATE_COUNT) {
      sources.forEach(source -> countsByNodeKey.merge(getNodeKey(source), 1, Integer::sum));
    }
    for (SliceKey source : sources) {
      long nodeKey = getNodeKey(source);
      if (nodeKey != 0
          && (deferredByNodeKey.containsKey(nodeKey)
              || countsByNodeKey.getOrDefault(nodeKey, 0) > MAX_SMALL_NODE_COUNT)) {
        deferSource(nodeKey, source);
      } else {
        dueSources.add(source);
      }
    }
    urgentNodeKeys.forEach(this::promoteNode);
    urgentNodeKeys.clear();
    runWaiters();
  }

  boolean hasDueSource() {
    return !dueSources.isEmpty();
  }

  boolean containsSource(SliceKey source) {
    return dueSources.contains(source)
        || deferredByNodeKey.getOrDefault(getNodeKey(source), Set.of()).contains(source)
        || newSources.contains(source);
  }

  boolean isEmpty() {
    return dueSources.isEmpty() && deferredByNodeKey.isEmpty() && waiters.isEmpty();
  }

  SliceKey takeDueSource() {
    return dueSources.removeFirst();
  }

  /** Adds a source that is neither a task nor a flow. */
  void addDueSource(SliceKey source) {
    dueSources.add(source);
  }

  /** Makes the next deferred nodes due. */
  void promoteBatch() {
    while (dueSources.size() < BATCH_SIZE && !deferredByNodeKey.isEmpty()) {
      promoteNode(deferredByNodeKey.firstEntry().getKey());
    }
  }

  /** Returns whether {@code key} belongs to a deferred node, which then becomes due. */
  boolean promoteIfDeferred(SliceKey key) {
    return promoteNode(getNodeKey(key));
  }

  private void deferSource(long nodeKey, SliceKey source) {
    Set<SliceKey> deferred = deferredByNodeKey.computeIfAbsent(nodeKey, _ -> new LinkedHashSet<>());
    deferred.add(source);
    if (!isDeferrable.test(source)) {
      urgentNodeKeys.add(nodeKey);
    } else if (source instanceof SliceKey.Task) {
      // A failover or an operator's command precedes the flows of earlier changes.
      deferredByNodeKey.putFirst(nodeKey, deferred);
    }
  }

  private boolean promoteNode(long nodeKey) {
    Set<SliceKey> sources = deferredByNodeKey.remove(nodeKey);
    if (sources != null) {
      dueSources.addAll(sources);
      waiters.forEach(waiter -> waiter.nodeKeys.remove(nodeKey));
    }
    return sources != null;
  }

  private void runWaiters() {
    List<Waiter> checked = waiters;
    waiters = new ArrayList<>();
    for (Waiter waiter : checked) {
      waiter.nodeKeys.retainAll(deferredByNodeKey.keySet());
      if (waiter.nodeKeys.isEmpty()) {
        waiter.callback.run();
      } else {
        waiters.add(waiter);
      }
    }
    if (!newSources.isEmpty()) {
      classifySources();
    }
  }

  /** Returns 0 unless {@code key} is that of a task or a flow. */
  static long getNodeKey(SliceKey key) {
    if (key instanceof SliceKey.Flow flow) {
      return flow.id().nodeKey();
    }
    return key instanceof SliceKey.Task task ? FlowNode.getNodeKey(task.taskId()) : 0;
  }
}

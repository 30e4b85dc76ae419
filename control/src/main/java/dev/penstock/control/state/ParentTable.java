package dev.penstock.control.state;

import dev.penstock.core.data.Field;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.slice.StateParent;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a change of the partition count has removed, and whose logs are kept: an
 * ingestor's to answer the retries of native producers, and a junction's until its child has copied
 * its state.
 */
public final class ParentTable {
  /**
   * A node that its child replaced at {@code closedNanos}, in epoch nanoseconds.
   *
   * @param state set while the child needs a junction's state
   */
  public record Parent(
      long nodeKey, long rootKey, long childKey, long closedNanos, @Nullable StateParent state) {}

  private final Map<Long, Parent> parentsByKey = new LinkedHashMap<>();
  private final SetIndex<Long, Long> keysByRoot = new SetIndex<>();

  /** Returns the parents, oldest first. */
  public Collection<Parent> getAll() {
    return Collections.unmodifiableCollection(parentsByKey.values());
  }

  public @Nullable Parent find(long nodeKey) {
    return parentsByKey.get(nodeKey);
  }

  /** Returns the kept ancestors of the node with {@code rootKey}. */
  public List<Parent> getByRoot(long rootKey) {
    return keysByRoot.get(rootKey).stream().map(key -> Objects.requireNonNull(find(key))).toList();
  }

  /**
   * Adds the parent of {@code child}, which {@code graph} has just gained.
   *
   * @param hasOpenWindows whether the change keeps open windows of {@code parent}
   */
  void addParent(
      GraphNode parent, GraphNode child, Graph graph, boolean hasOpenWindows, long closedNanos) {
    StateParent state = null;
    if (parent.state() != null
        && parent.state().stateId() == Objects.requireNonNull(child.state()).stateId()) {
      Set<Long> ingestorKeys = graph.getFlows(child.nodeId()).keySet();
      GraphNode ingestor =
          ingestorKeys.size() == 1 ? graph.findNodeByKey(ingestorKeys.iterator().next()) : null;
      // A junction with several logs has one ingestor, and so one key.
      Field key = (parent.partitionCount() > 1 ? parent : child).keyFields().getFirst();
      state =
          new StateParent(
              parent.nodeKey(),
              parent.partitionCount(),
              parent.state().stateId(),
              !key.type().isVariableLength(),
              hasOpenWindows,
              ingestor == null ? 0 : ingestor.nodeKey(),
              ingestor == null ? 0 : ingestor.partitionCount());
    }
    add(new Parent(parent.nodeKey(), parent.getRootKey(), child.nodeKey(), closedNanos, state));
  }

  void add(Parent parent) {
    parentsByKey.put(parent.nodeKey(), parent);
    keysByRoot.update(parent.rootKey(), parent.nodeKey(), true);
  }

  /** Records that no child needs the state of {@code parent}. */
  void releaseState(Parent parent) {
    add(new Parent(parent.nodeKey, parent.rootKey, parent.childKey, parent.closedNanos, null));
  }

  void remove(long nodeKey) {
    Parent parent = parentsByKey.remove(nodeKey);
    if (parent != null) {
      keysByRoot.update(parent.rootKey(), nodeKey, false);
    }
  }
}

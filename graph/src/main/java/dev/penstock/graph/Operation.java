package dev.penstock.graph;

import org.jspecify.annotations.Nullable;

/** One step of a change. Steps apply in order, and only the final graph must be valid. */
public sealed interface Operation {
  static Operation put(String nodeId, String definitionJson) {
    return new Put(nodeId, definitionJson, false);
  }

  static Operation delete(String nodeId) {
    return new Delete(nodeId);
  }

  /**
   * Adds a node or replaces its definition. After a {@link Delete} of the same id it creates a node
   * with a new identity.
   *
   * @param resetState discards this junction's state, also if it could be kept
   * @param renamedFrom the id of the deleted node that this one continues, or empty for none; if
   *     null, the definitions' {@code renamedFrom} decides
   */
  record Put(String nodeId, String definitionJson, boolean resetState, @Nullable String renamedFrom)
      implements Operation {
    public Put(String nodeId, String definitionJson, boolean resetState) {
      this(nodeId, definitionJson, resetState, null);
    }
  }

  /** Removes a node. */
  record Delete(String nodeId) implements Operation {}

  /** Permits the whole change to discard the state that it cannot keep. */
  record AllowStateReset() implements Operation {}

  /**
   * Permits one junction to discard the state that it cannot keep. It never permits a split of
   * windows whose totals a sink upserts.
   */
  record AllowNodeReset(String nodeId) implements Operation {}

  /** Makes the emitters that the change moves deliver their backlogs to their new destinations. */
  record RedirectBacklog() implements Operation {}

  /** Leaves the open windows in the change's scope open, where their own step is unchanged. */
  record KeepWindows() implements Operation {}
}

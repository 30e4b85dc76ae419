package dev.penstock.control.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.IdSuffixes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds two emitters of a sink that need different suffixes, and get the same one from a repair.
 */
public final class SharedIdCheck {
  private record Ids(String scope, long ingestorKey, String suffix) {}

  private record Use(FlowNode emitter, boolean isUnchanged) {}

  private final Map<Ids, List<Use>> usesByIds = new HashMap<>();

  /**
   * Adds the current version of an emitter, and returns the text of its conflict or null.
   *
   * @param isUnchanged whether it had {@code suffix} and all its inputs in the record's revision
   */
  public @Nullable String addEmitter(
      FlowNode emitter, long ingestorKey, String suffix, boolean isUnchanged) {
    String scope = IdSuffixes.getScope(Objects.requireNonNull(emitter.destination()));
    List<Use> uses =
        usesByIds.computeIfAbsent(new Ids(scope, ingestorKey, suffix), _ -> new ArrayList<>());
    for (Use other : uses) {
      if (!(isUnchanged && other.isUnchanged)
          && !other.emitter.getEmitterSuffix().equals(emitter.getEmitterSuffix())) {
        return "With the id suffix '%s', %s and %s could give a record the same ids at their sink. Set another idSuffix (--id-suffix), or omit it and give each emitter its own idSuffix"
            .formatted(suffix, other.emitter.nodeId(), emitter.nodeId());
      }
    }
    Use use = new Use(emitter, isUnchanged);
    if (!uses.contains(use)) {
      uses.add(use);
    }
    return null;
  }
}

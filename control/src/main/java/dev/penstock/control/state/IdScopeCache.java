package dev.penstock.control.state;

import dev.penstock.core.connector.Connectors;
import dev.penstock.graph.EmitterVersion;
import dev.penstock.graph.FlowNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Caches {@linkplain Connectors#getIdScope id scopes}. Deriving one parses JSON and an address, and
 * a repair needs it for each segment.
 */
final class IdScopeCache {
  private static final int MAX_ENTRY_COUNT = 1024;

  private final Map<String, String> scopesByDestination = new HashMap<>();
  private final Map<String, String> widestScopesByScope = new HashMap<>();
  private final Map<String, Boolean> isCurrentByLogicJson = new HashMap<>();

  /** Returns the {@link PlainIdClaim#idScope} of {@code emitter}, which has {@code destination}. */
  String getScope(FlowNode emitter, String destination) {
    return getValue(
            isCurrentByLogicJson, emitter.logicJson(), _ -> EmitterVersion.isCurrent(emitter))
        ? getWidestScope(destination)
        : getValue(scopesByDestination, destination, Connectors::getIdScope);
  }

  String getWidestScope(String destination) {
    return removeBrokers(getValue(scopesByDestination, destination, Connectors::getIdScope));
  }

  String removeBrokers(String scope) {
    return getValue(widestScopesByScope, scope, Connectors::removeBrokers);
  }

  private static <V> V getValue(Map<String, V> cache, String key, Function<String, V> compute) {
    if (cache.size() > MAX_ENTRY_COUNT) {
      cache.clear();
    }
    return cache.computeIfAbsent(key, compute);
  }
}

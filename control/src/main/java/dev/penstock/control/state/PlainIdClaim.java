package dev.penstock.control.state;

import dev.penstock.core.connector.Connectors;
import dev.penstock.graph.EmitterVersion;
import dev.penstock.graph.FlowNode;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that an emitter delivers, or has delivered, to a destination without its own id as a
 * suffix: those of one ingestor in a range of revisions.
 *
 * @param emitterKey 0 for a merged claim of several emitters
 * @param idScope the destination's {@link Connectors#getIdScope}, without the brokers if the {@link
 *     EmitterVersion} is current; empty for a merged claim on several
 * @param closeRevision the end of the range, exclusive
 * @param routesByJunction routes that all those records have taken, by the junction's signature
 */
public record PlainIdClaim(
    long ingestorKey,
    long emitterKey,
    String idScope,
    long openRevision,
    long closeRevision,
    Map<String, String> routesByJunction) {
  /** Returns the claim of a segment, or null if it is no emitter's or its ids have the suffix. */
  static @Nullable PlainIdClaim find(
      FlowTable flows, IdScopeCache scopes, FlowId id, FlowRecord.Segment segment) {
    FlowNode node = flows.getProgram(segment.version().signature());
    if (node.destination() == null || node.hasOwnSuffix()) {
      return null;
    }
    return new PlainIdClaim(
        id.ingestorKey(),
        id.nodeKey(),
        scopes.getScope(node, node.destination()),
        segment.openRevision(),
        segment.isClosed() ? segment.closeRevision() : Long.MAX_VALUE,
        findCommonRoutes(flows, node, new HashMap<>()));
  }

  /** A scope without brokers includes its topic at every address. */
  private boolean sharesScope(String otherScope, IdScopeCache scopes) {
    return idScope.equals(otherScope)
        || idScope.equals(scopes.removeBrokers(otherScope))
        || otherScope.equals(scopes.removeBrokers(idScope));
  }

  /** Returns whether two emitters could deliver different outputs of one record under one id. */
  boolean conflictsWith(PlainIdClaim other, IdScopeCache scopes) {
    return emitterKey != other.emitterKey
        && (idScope.isEmpty() || other.idScope.isEmpty() || sharesScope(other.idScope, scopes))
        && openRevision < other.closeRevision
        && other.openRevision < closeRevision
        && routesByJunction.entrySet().stream()
            .allMatch(route ->
                other
                    .routesByJunction
                    .getOrDefault(route.getKey(), route.getValue())
                    .equals(route.getValue()));
  }

  /** Returns a claim that conflicts with everything that either of the two conflicts with. */
  PlainIdClaim mergeWith(PlainIdClaim other) {
    return new PlainIdClaim(
        ingestorKey,
        emitterKey == other.emitterKey ? emitterKey : 0,
        idScope.equals(other.idScope) ? idScope : "",
        Math.min(openRevision, other.openRevision),
        Math.max(closeRevision, other.closeRevision),
        intersectRoutes(routesByJunction, other.routesByJunction));
  }

  /** Returns the routes on every path from the nearest logs to {@code node}. */
  private static Map<String, String> findCommonRoutes(
      FlowTable flows, FlowNode node, Map<String, Map<String, String>> results) {
    Map<String, String> common = results.get(node.signature());
    if (common != null || node.ownsLog()) {
      return common == null ? Map.of() : common;
    }
    for (FlowNode.Input input : node.inputs()) {
      Map<String, String> routes =
          new TreeMap<>(findCommonRoutes(flows, flows.getProgram(input.signature()), results));
      if (input.route() != null) {
        routes.put(input.signature(), input.route());
      }
      common = common == null ? routes : intersectRoutes(common, routes);
    }
    common = common == null ? Map.of() : common;
    results.put(node.signature(), common);
    return common;
  }

  private static Map<String, String> intersectRoutes(
      Map<String, String> first, Map<String, String> second) {
    Map<String, String> common = new TreeMap<>(first);
    common.entrySet().retainAll(second.entrySet());
    return common;
  }
}

package dev.penstock.control.upgrade;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.DecisionApplier;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.FlowRecord.Segment;
import dev.penstock.control.state.FlowTable;
import dev.penstock.control.state.PlainIdClaim;
import dev.penstock.control.state.SegmentId;
import dev.penstock.control.state.TableUpdate;
import dev.penstock.core.connector.Connectors;
import dev.penstock.graph.EmitterVersion;
import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the segments of a replayed redirect or reprocess the ids that they had. The releases before
 * 0.4.0 did not log those: they appended the emitter's id if another emitter could have delivered
 * the same record to the sink without a suffix.
 */
final class RepairedIds {
  /** Precedes the signature of a version to which a repair, not the planner, added the suffix. */
  private static final String SUFFIXED_PREFIX = "#";

  /** An emitter's segment before the repair. */
  private record Original(FlowNode node, @Nullable PlainIdClaim claim) {}

  private final ControlState state;
  private final FlowTable flows;

  /** The segments of the emitters, by their opening revisions. */
  private final Map<FlowId, Map<Long, Original>> uncorrectedFlows = new LinkedHashMap<>();

  RepairedIds(ControlState state) {
    this.state = state;
    flows = state.getFlows();
  }

  /** Remembers the claim of a segment that is about to retire. */
  void addFormerSegment(SegmentId id) {
    FlowRecord flow = flows.find(id.flowId());
    Segment segment = flow == null ? null : flow.findSegment(id.openRevision());
    PlainIdClaim claim = segment == null ? null : findClaim(id.flowId(), segment);
    if (claim != null) {
      state.getPlainIdClaims().add(claim);
    }
  }

  /**
   * Runs {@code repair}, and then corrects the suffix of each segment whose version it replaced.
   */
  void runRepair(boolean isReprocess, Runnable repair) {

    for (FlowRecord flow : flows.getAll()) {
      for (Segment segment : flow.segments()) {
        if (segment.version().destination() != null) {
          uncorrectedFlows
              .computeIfAbsent(flow.id(), _ -> new HashMap<>())
              .put(
                  segment.openRevision(),
                  new Original(getNode(segment), findClaim(flow.id(), segment)));
        }
      }
    }
    repair.run();
    for (FlowId id :
        uncorrectedFlows.keySet().stream()
            .sorted(
                Comparator.comparing(
                    flowId -> state.getNode(flowId.nodeKey()).definition().nodeId()))
            .toList()) {
      correctSuffixes(
          flows.get(id), Objects.requireNonNull(uncorrectedFlows.remove(id)), isReprocess);
    }
  }

  private void correctSuffixes(
      FlowRecord flow, Map<Long, Original> originals, boolean isReprocess) {
    List<Segment> segments = new ArrayList<>();
    List<PlainIdClaim> endedClaims = new ArrayList<>();
    for (Segment segment : flow.segments()) {
      Original original = originals.get(segment.openRevision());
      if (original == null || original.node.signature().equals(segment.version().signature())) {
        segments.add(segment);
        continue;
      }
      PlainIdClaim replaced =
          original.claim == null ? null : closeClaim(original.claim, segment.closeRevision());
      if (replaced != null) {
        endedClaims.add(replaced);
      }
      boolean hadSuffix = !original.node.getEmitterSuffix().isEmpty();
      boolean isPlanned =
          isReprocess
              ? !getNode(flow.segments().getLast()).getEmitterSuffix().isEmpty()
                  || (hadSuffix
                      && Objects.equals(
                          original.node.destination(), segment.version().destination()))
              : hadSuffix && !original.node.signature().startsWith(SUFFIXED_PREFIX);
      PlainIdClaim claim = createClaim(flow.id(), segment);
      boolean isAdded = !isPlanned && !claim.equals(replaced) && hasConflict(claim);
      segments.add(setSuffix(segment, original.node.nodeId(), isPlanned, isAdded));
    }
    state.getPlainIdClaims().addAll(endedClaims);
    if (!segments.equals(flow.segments())) {
      StateConverter.putFlow(state, flow.withSegments(segments));
    }
  }

  private Segment setSuffix(Segment segment, String nodeId, boolean isPlanned, boolean isAdded) {
    FlowNode node = getNode(segment);
    String suffix = isPlanned || isAdded ? "/" + nodeId : "";
    boolean hasPrefix = node.signature().startsWith(SUFFIXED_PREFIX);
    if (suffix.equals(node.getEmitterSuffix())
        && nodeId.equals(node.nodeId())
        && isAdded == hasPrefix) {
      return segment;
    }
    String signature =
        (isAdded ? SUFFIXED_PREFIX : "")
            + node.signature().substring(hasPrefix ? SUFFIXED_PREFIX.length() : 0)
            + " "
            + nodeId
            + suffix;
    FlowNode derived =
        node.deriveVersion(
            signature,
            nodeId,
            node.logicJson(),
            node.replaceEmitterSuffix(suffix),
            node.destination());
    DecisionApplier.applyUpdate(state, new TableUpdate.SetProgram(signature, derived));
    FlowRecord.Version version = segment.version();
    List<String> signatures = new ArrayList<>(version.programSignatures());
    Collections.replaceAll(signatures, version.signature(), signature);
    return segment.withVersion(
        new FlowRecord.Version(
            signature, version.destination(), signatures, version.inputLogKeys()));
  }

  private boolean hasConflict(PlainIdClaim claim) {
    if (state.getPlainIdClaims().contains(claim)) {
      // The segment returns to a sink at which it had these ids.
      return false;
    }
    for (FlowId id : flows.getIdsByIngestor(claim.ingestorKey())) {
      FlowRecord flow = flows.get(id);
      int start = Math.max(0, flow.countSegmentsBefore(claim.openRevision()) - 1);
      int end = flow.countSegmentsBefore(claim.closeRevision());
      for (Segment segment : flow.segments().subList(start, end)) {
        PlainIdClaim other = findCorrectedClaim(id, segment);
        if (other != null && areConflicting(claim, other)) {
          return true;
        }
      }
    }
    return state.getPlainIdClaims().stream().anyMatch(former -> areConflicting(claim, former));
  }

  /**
   * The flows of one command were repaired in turn, so a later one still had its original claim.
   */
  private @Nullable PlainIdClaim findCorrectedClaim(FlowId id, Segment segment) {
    Original original = uncorrectedFlows.getOrDefault(id, Map.of()).get(segment.openRevision());
    return original == null ? findClaim(id, segment) : original.claim;
  }

  /** Returns whether two emitters could deliver different outputs of one record under one id. */
  private static boolean areConflicting(PlainIdClaim claim, PlainIdClaim other) {
    return claim.ingestorKey() == other.ingestorKey()
        && claim.emitterKey() != other.emitterKey()
        && claim.openRevision() < other.closeRevision()
        && other.openRevision() < claim.closeRevision()
        && (other.idScope().isEmpty()
            || claim.idScope().equals(other.idScope())
            || claim.idScope().equals(Connectors.removeBrokers(other.idScope()))
            || other.idScope().equals(Connectors.removeBrokers(claim.idScope())))
        && claim.routesByJunction().entrySet().stream()
            .allMatch(route ->
                other
                    .routesByJunction()
                    .getOrDefault(route.getKey(), route.getValue())
                    .equals(route.getValue()));
  }

  /** Returns null if the segment is no emitter's, or its ids have a suffix. */
  private @Nullable PlainIdClaim findClaim(FlowId id, Segment segment) {
    FlowNode node = getNode(segment);
    return node.destination() == null || !node.getEmitterSuffix().isEmpty()
        ? null
        : createClaim(id, segment);
  }

  private PlainIdClaim createClaim(FlowId id, Segment segment) {
    FlowNode node = getNode(segment);
    String scope = Connectors.getIdScope(Objects.requireNonNull(node.destination()));
    return new PlainIdClaim(
        id.ingestorKey(),
        id.nodeKey(),
        EmitterVersion.isCurrent(node) ? Connectors.removeBrokers(scope) : scope,
        segment.openRevision(),
        segment.isClosed() ? segment.closeRevision() : Long.MAX_VALUE,
        findCommonRoutes(node, new HashMap<>()));
  }

  private static PlainIdClaim closeClaim(PlainIdClaim claim, long closeRevision) {
    return new PlainIdClaim(
        claim.ingestorKey(),
        claim.emitterKey(),
        claim.idScope(),
        claim.openRevision(),
        closeRevision,
        claim.routesByJunction());
  }

  /** Returns the routes on every path from the nearest logs to {@code node}. */
  private Map<String, String> findCommonRoutes(
      FlowNode node, Map<String, Map<String, String>> results) {
    Map<String, String> common = results.get(node.signature());
    if (common != null || node.ownsLog()) {
      return common == null ? Map.of() : common;
    }
    for (FlowNode.Input input : node.inputs()) {
      Map<String, String> routes =
          new TreeMap<>(findCommonRoutes(flows.getProgram(input.signature()), results));
      if (input.route() != null) {
        routes.put(input.signature(), input.route());
      }
      if (common != null) {
        routes.entrySet().retainAll(common.entrySet());
      }
      common = routes;
    }
    common = common == null ? Map.of() : common;
    results.put(node.signature(), common);
    return common;
  }

  private FlowNode getNode(Segment segment) {
    return flows.getProgram(segment.version().signature());
  }
}

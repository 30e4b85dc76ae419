package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps ids distinct when a repair gives a backlog another destination or other logic. Of the
 * emitters that can deliver one record to one destination, only one does so without its own id as a
 * suffix. The planner decides that for the current graph; this table also knows the former
 * segments, for as long as an unretired one shares a revision with them.
 */
final class PlainIdTable {
  /** Precedes the signature of a node version to which this table has added the suffix. */
  private static final String SUFFIXED_PREFIX = "#";

  /** An ingestor's former claims are merged beyond this number plus two for each of its flows. */
  private static final int MIN_CLAIM_CAPACITY = 256;

  private final FlowTable flows;
  private final IdScopeCache scopes = new IdScopeCache();
  private final Map<Long, List<PlainIdClaim>> formerClaimsByIngestor = new TreeMap<>();

  PlainIdTable(FlowTable flows) {
    this.flows = flows;
  }

  List<PlainIdClaim> copyClaims() {
    return formerClaimsByIngestor.values().stream().flatMap(List::stream).toList();
  }

  void addClaim(PlainIdClaim claim) {
    formerClaimsByIngestor.computeIfAbsent(claim.ingestorKey(), _ -> new ArrayList<>()).add(claim);
  }

  /**
   * Remembers a segment that is retired or replaced, and returns its claim. Its node versions must
   * still be stored.
   */
  @Nullable PlainIdClaim addFormerSegment(FlowId id, FlowRecord.Segment segment) {
    PlainIdClaim claim = PlainIdClaim.find(flows, scopes, id, segment);
    if (claim != null) {
      addClaim(claim);
    }
    return claim;
  }

  /** Gives the right ids to each stored segment whose version differs from that in {@code old}. */
  void assignIds(FlowRecord old) {
    FlowRecord flow = flows.get(old.id());
    List<FlowRecord.Segment> segments = new ArrayList<>(flow.segments());
    List<String> signatures = new ArrayList<>();
    List<PlainIdClaim> formerClaims =
        List.copyOf(formerClaimsByIngestor.getOrDefault(old.id().ingestorKey(), List.of()));
    for (int index = 0; index < segments.size(); index++) {
      FlowRecord.Segment segment = segments.get(index);
      if (!segment.version().equals(old.segments().get(index).version())) {
        PlainIdClaim replaced = addFormerSegment(old.id(), old.segments().get(index));
        FlowRecord.Segment plain = setSuffix(segment, false);
        PlainIdClaim claim = PlainIdClaim.find(flows, scopes, flow.id(), plain);
        segments.set(
            index,
            setSuffix(
                plain,
                claim != null && !claim.equals(replaced) && hasConflict(claim, formerClaims)));
        signatures.addAll(List.of(segment.version().signature(), plain.version().signature()));
      }
    }
    flows.put(flow.withSegments(segments));
    flows.removeUnusedPrograms(signatures);
    pruneClaims(old.id().ingestorKey());
  }

  /** Drops the ingestor's former claims that no repair can conflict with, and bounds the rest. */
  void pruneClaims(long ingestorKey) {
    List<PlainIdClaim> claims = formerClaimsByIngestor.remove(ingestorKey);
    if (claims == null) {
      return;
    }
    long firstRevision =
        findFirstRevision(
            ingestorKey,
            claims.stream().mapToLong(PlainIdClaim::closeRevision).min().orElseThrow());
    claims.removeIf(claim -> claim.closeRevision() <= firstRevision);
    int capacity = MIN_CLAIM_CAPACITY + 2 * flows.getIdsByIngestor(ingestorKey).size();
    (claims.size() > capacity ? mergeClaims(claims, capacity * 3 / 4) : claims)
        .forEach(this::addClaim);
  }

  /**
   * Returns the lowest opening revision among the ingestor's emitters, or any that is below {@code
   * limit}.
   */
  private long findFirstRevision(long ingestorKey, long limit) {
    long firstRevision = Long.MAX_VALUE;
    // Flows retire in ascending order, so the last ones most often have an old segment.
    for (FlowId id : List.copyOf(flows.getIdsByIngestor(ingestorKey)).reversed()) {
      FlowRecord.Segment first = flows.get(id).segments().getFirst();
      if (first.version().destination() != null) {
        firstRevision = Math.min(firstRevision, first.openRevision());
      }
      if (firstRevision < limit) {
        break;
      }
    }
    return firstRevision;
  }

  /** Merges the claims of each emitter on each destination, and then the oldest ones. */
  private static List<PlainIdClaim> mergeClaims(List<PlainIdClaim> claims, int maxCount) {
    Map<String, PlainIdClaim> claimsByKey = new LinkedHashMap<>();
    claims.forEach(claim ->
        claimsByKey.merge(
            claim.emitterKey() + " " + claim.idScope(), claim, PlainIdClaim::mergeWith));
    List<PlainIdClaim> merged = new ArrayList<>(claimsByKey.values());
    List<PlainIdClaim> oldest = merged.subList(0, Math.max(1, merged.size() - maxCount));
    PlainIdClaim union = oldest.stream().reduce(PlainIdClaim::mergeWith).orElseThrow();
    oldest.clear();
    merged.addFirst(union);
    return merged;
  }

  private boolean hasConflict(PlainIdClaim claim, List<PlainIdClaim> formerClaims) {
    if (formerClaims.contains(claim)) {
      // The segment returns to a destination at which it had these ids.
      return false;
    }
    String widestScope = scopes.removeBrokers(claim.idScope());
    for (FlowId id : flows.getIdsByIngestor(claim.ingestorKey())) {
      if (id.nodeKey() == claim.emitterKey()) {
        continue;
      }
      FlowRecord flow = flows.get(id);
      int start = Math.max(0, flow.countSegmentsBefore(claim.openRevision()) - 1);
      int end = flow.countSegmentsBefore(claim.closeRevision());
      for (FlowRecord.Segment segment : flow.segments().subList(start, end)) {
        String destination = segment.version().destination();
        if (destination != null && scopes.getWidestScope(destination).equals(widestScope)) {
          PlainIdClaim other = PlainIdClaim.find(flows, scopes, id, segment);
          if (other != null && claim.conflictsWith(other, scopes)) {
            return true;
          }
        }
      }
    }
    return formerClaims.stream().anyMatch(former -> claim.conflictsWith(former, scopes));
  }

  /** Adds or removes this table's suffix. One that the planner has given stays. */
  private FlowRecord.Segment setSuffix(FlowRecord.Segment segment, boolean isSuffixed) {
    FlowRecord.Version version = segment.version();
    if (version.signature().startsWith(SUFFIXED_PREFIX) == isSuffixed) {
      return segment;
    }
    FlowNode old = flows.getProgram(version.signature());
    List<FlowNode.Input> inputs = old.replaceOwnSuffix(isSuffixed ? "/" + old.nodeId() : "");
    String signature =
        isSuffixed
            ? SUFFIXED_PREFIX + old.signature()
            : old.signature().substring(SUFFIXED_PREFIX.length());
    return segment.withVersion(
        flows.addDerivedVersion(
            version, signature, inputs, Objects.requireNonNull(old.destination())));
  }
}

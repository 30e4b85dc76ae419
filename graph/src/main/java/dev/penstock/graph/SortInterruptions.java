package dev.penstock.graph;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.penstock.core.data.Field;
import dev.penstock.graph.PlanSummary.WindowEffect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a destination that would get a sort's held records ahead of later sorted ones, whatever
 * their event times.
 *
 * <p>An ingestor <i>departs</i> from a sort at a destination if the sort is drained, or stops
 * leading it there. That lasts until the change has retired. It <i>arrives</i> if a sort starts or
 * continues after a drain to lead it there. The order is interrupted where an ingestor arrives
 * while it departs, or where it arrives from another path at a sort from which one departs to
 * another path, because those paths wait for each other. A sink that gets a sort's records through
 * another keyed relay waits for the held ones too, so that is both a departure and an arrival.
 *
 * <p>A drain into a later sort or window is also a departure at each destination that joins within
 * the sort's {@code maxHoldTime}, because older records pass the sort unsorted. After that time
 * they would do so without the drain, or fail.
 *
 * <p>A departure interrupts nothing if the sort holds no record of that ingestor, or if the change
 * resets the sort explicitly.
 */
public final class SortInterruptions {
  /** Stands for every added or deleted ingestor, because one can replace another. */
  private static final String REPLACEMENT_ID = "";

  /**
   * The unretired segments of one flow at a sink.
   *
   * @param ingestorIds the ids after all renames since
   * @param isAwaited whether a segment of another stream waits for the stream's
   */
  public record Backlog(long streamKey, Set<String> ingestorIds, boolean isAwaited) {}

  /**
   * A reason to refuse a change.
   *
   * @param idleNanosByIngestorKey it does not apply if none of these has had a record for that
   *     long. If there are none, it always applies
   */
  public record Conflict(String detail, Map<Long, Long> idleNanosByIngestorKey) {
    /** An ingestor stays idle through the change only if it is among {@code barrierKeys}. */
    public boolean isAvoidable(Collection<Long> barrierKeys) {
      return !idleNanosByIngestorKey.isEmpty()
          && Set.copyOf(barrierKeys).containsAll(idleNanosByIngestorKey.keySet());
    }
  }

  /**
   * The ingestors that depart from or arrive at {@code sort}, with the keys of their records.
   *
   * @param streamKeys the streams, of the sort or its keyed relays, that a sink leaves or joins
   */
  private record Move(
      GraphNode sort,
      Map<String, Set<Field>> keysByIngestor,
      boolean isDrained,
      Set<Long> streamKeys) {
    Move(GraphNode sort, Map<String, Set<Field>> keysByIngestor, boolean isDrained) {
      this(sort, keysByIngestor, isDrained, Set.of());
    }
  }

  private final Graph base;
  private final Graph graph;
  private final PlanResult.Plan plan;
  private final Map<String, String> newIds;
  private final Function<String, List<Backlog>> listBacklogs;
  private final Predicate<GraphNode> hasFormerIngestor;
  private final ToLongFunction<GraphNode> getNanosSinceDrain;
  private final Map<Long, Boolean> hasFormerIngestorBySortKey = new HashMap<>();
  private final Map<String, List<Backlog>> backlogsByDestination = new HashMap<>();
  private final Map<List<Object>, Predicate<GraphNode>> bypassTests = new HashMap<>();
  private final Map<Graph, SetMultimap<String, Long>> streamKeysBySink = new HashMap<>();

  // All have identity keys.
  private final Set<Long> drainedKeys = new HashSet<>();
  private final Set<Long> splitKeys;
  private final Set<Long> resetKeys;

  private final Map<Long, Long> idleNanosByIngestorKey = new TreeMap<>();
  private final Map<Long, Long> maxDelayNanosBySortKey = new HashMap<>();

  /** The departures in this change, by {@link #listSuccessorKeys} of their destinations. */
  private final SetMultimap<String, Move> departures = LinkedHashMultimap.create();

  private SortInterruptions(
      Graph base,
      PlanResult.Plan plan,
      Set<String> resetIds,
      Function<String, List<Backlog>> listBacklogs,
      Predicate<GraphNode> hasFormerIngestor,
      ToLongFunction<GraphNode> getNanosSinceDrain) {
    this.hasFormerIngestor = hasFormerIngestor;
    this.getNanosSinceDrain = getNanosSinceDrain;
    this.base = base;
    this.plan = plan;
    this.listBacklogs = listBacklogs;
    graph = plan.graph();
    newIds = plan.summary().invertRenames();
    splitKeys =
        plan.summary().windows().stream()
            .filter(effect -> effect.effect() == WindowEffect.SPLIT)
            .map(effect -> base.getNodeByKey(effect.nodeKey()).getIdentityKey())
            .collect(Collectors.toSet());
    resetKeys =
        resetIds.stream()
            .flatMap(id -> Stream.ofNullable(graph.findNode(id)))
            .filter(node -> node.getLogic().hasSort())
            .map(GraphNode::getIdentityKey)
            .collect(Collectors.toSet());
  }

  /**
   * Describes such a destination of {@code plan}, which edits {@code base}, or returns null.
   *
   * @param resetIds the nodes that the change puts with {@code resetState}
   * @param listBacklogs returns those at a destination of an emitter, and at its aliases
   * @param hasFormerIngestor tests whether a sort of {@code base} can still hold records of an
   *     ingestor that an earlier change has disconnected
   * @param getNanosSinceDrain returns the time since the latest {@link
   *     StreamChange.Release#DRAIN_INTO_HOLDER} of a sort of {@code base}
   */
  public static @Nullable Conflict findConflict(
      Graph base,
      PlanResult.Plan plan,
      Set<String> resetIds,
      Function<String, List<Backlog>> listBacklogs,
      Predicate<GraphNode> hasFormerIngestor,
      ToLongFunction<GraphNode> getNanosSinceDrain) {
    SortInterruptions check =
        new SortInterruptions(
            base, plan, resetIds, listBacklogs, hasFormerIngestor, getNanosSinceDrain);
    plan.summary().windows().forEach(check::addDepartures);
    plan.summary().windows().forEach(check::addEarlierDrain);
    Conflict conflict = check.findArrivalDuringDeparture();
    if (conflict != null && conflict.idleNanosByIngestorKey.isEmpty()) {
      return conflict;
    }
    String exchange = check.findExchange();
    return exchange == null ? conflict : new Conflict(exchange, Map.of());
  }

  private void addDepartures(PlanSummary.Windows effect) {
    GraphNode old = base.getNodeByKey(effect.nodeKey());
    if (!old.getLogic().hasSort() || resetKeys.contains(old.getIdentityKey())) {
      return;
    }
    boolean isDrained = effect.effect() == WindowEffect.DRAIN;
    GraphNode sort = findSortVersion(graph, old);
    List<GraphNode> destinations = new ArrayList<>(findDestinations(base, old, isDrained));
    if (isDrained) {
      drainedKeys.add(old.getIdentityKey());
      // The change can shorten the timeouts of a later step that gets the drained records.
      Predicate<GraphNode> getsDrainedRecords =
          Destinations.matchAny(
              Destinations.findReached(base, List.of(old.nodeId())),
              SortInterruptions::listSuccessorKeys);
      boolean passesOlderRecords =
          plan.summary().streams().stream()
              .anyMatch(stream ->
                  stream.nodeKey() == old.nodeKey()
                      && stream.release() == StreamChange.Release.DRAIN_INTO_HOLDER);
      if (sort != null) {
        findDestinations(graph, sort, true).stream()
            .filter(node -> passesOlderRecords || getsDrainedRecords.test(node))
            .forEach(destinations::add);
      }
    }
    Function<GraphNode, Move> getMove = compareVersions(base, old, graph, isDrained);
    for (GraphNode destination : destinations) {
      listSuccessorKeys(destination)
          .forEach(key -> departures.put(key, getMove.apply(destination)));
    }
  }

  private void addEarlierDrain(PlanSummary.Windows effect) {
    GraphNode old = base.getNodeByKey(effect.nodeKey());
    GraphNode sort = old.getLogic().hasSort() ? findSortVersion(graph, old) : null;
    if (sort == null
        || resetKeys.contains(old.getIdentityKey())
        || getNanosSinceDrain.applyAsLong(old) >= SortedPaths.parseTimeouts(old).maxHoldNanos()) {
      return;
    }
    Move drain = new Move(old, RelayKeys.mapKeysByIngestor(base, old), true);
    Predicate<GraphNode> isConnected =
        Destinations.matchAny(
            SortedPaths.findDestinations(base, old), SortInterruptions::listSuccessorKeys);
    SortedPaths.findDestinations(graph, sort).stream()
        .filter(isConnected.negate())
        .flatMap(destination -> listSuccessorKeys(destination).stream())
        .forEach(key -> departures.put(key, drain));
  }

  private @Nullable Conflict findArrivalDuringDeparture() {
    String detail = null;
    List<GraphNode> sorts =
        plan.summary().streams().stream()
            .flatMap(stream -> Stream.ofNullable(graph.findNodeByKey(stream.nodeKey())))
            .filter(node -> node.getLogic().hasSort())
            .toList();
    for (GraphNode sort : sorts) {
      boolean isDrained = drainedKeys.contains(sort.getIdentityKey());
      Move all = new Move(sort, RelayKeys.mapKeysByIngestor(graph, sort), isDrained);
      Function<GraphNode, Move> getMove = compareVersions(graph, sort, base, isDrained);
      for (GraphNode destination : findDestinations(graph, sort, isDrained)) {
        Move arrival = getMove.apply(destination);
        List<Move> interrupted =
            Stream.concat(
                    listSuccessorKeys(destination).stream()
                        .flatMap(key -> departures.get(key).stream()),
                    streamEarlierDepartures(destination, arrival))
                .filter(other -> isInterrupted(other, other.isDrained ? all : arrival))
                .filter(other -> !isBypassed(base, other.sort, destination))
                .toList();
        for (Move departure : interrupted) {
          if (!requireIdleIngestors(departure, arrival)) {
            return new Conflict(describeDeparture(departure, destination), Map.of());
          }
          detail = detail == null ? describeDeparture(departure, destination) : detail;
        }
      }
    }
    return detail == null ? null : new Conflict(detail, idleNanosByIngestorKey);
  }

  /** Returns false if no idle time shows that the sort holds no record that can be overtaken. */
  private boolean requireIdleIngestors(Move departure, Move arrival) {
    if (departure.isDrained
        && hasFormerIngestorBySortKey.computeIfAbsent(
            departure.sort.nodeKey(), _ -> hasFormerIngestor.test(departure.sort))) {
      return false;
    }
    long delayNanos =
        maxDelayNanosBySortKey.computeIfAbsent(
            departure.sort.nodeKey(), _ -> SortedPaths.getMaxDelayNanos(base, departure.sort));
    Set<String> lineages =
        arrival.keysByIngestor.keySet().stream().map(this::getLineage).collect(Collectors.toSet());
    for (String id : departure.keysByIngestor.keySet()) {
      if (departure.isDrained || lineages.contains(getLineage(id))) {
        GraphNode ingestor = base.findNode(plan.summary().renames().getOrDefault(id, id));
        if (ingestor == null || ingestor.kind() != NodeKind.INGESTOR) {
          return false;
        }
        idleNanosByIngestorKey.merge(ingestor.nodeKey(), delayNanos, Math::max);
      }
    }
    return delayNanos != Long.MAX_VALUE;
  }

  private String describeDeparture(Move departure, GraphNode destination) {
    String causeFormat;
    if (!departure.isDrained) {
      causeFormat = "The records that the sort in %s holds would precede all later ones";
    } else if (drainedKeys.contains(departure.sort.getIdentityKey())) {
      causeFormat = "The change drains the sort in %s, which releases its held records early";
    } else {
      causeFormat =
          "An earlier change has drained the sort in %s into a later sort or window, and its maxHoldTime has not passed since";
    }
    return describeConflict(causeFormat, departure.sort, destination);
  }

  private Stream<Move> streamEarlierDepartures(GraphNode destination, Move arrival) {
    if (destination.sink() == null || arrival.keysByIngestor.isEmpty()) {
      return Stream.empty();
    }
    // The keys of a backlog are not stored, so it can have any.
    Set<Field> keys = flattenKeys(arrival);
    return getBacklogs(destination.sink().destination()).stream()
        .flatMap(backlog -> {
          List<GraphNode> sorts = SortedPaths.findSorts(base, backlog.streamKey);
          Map<String, Set<Field>> departed =
              backlog.ingestorIds.stream().collect(Collectors.toMap(id -> id, _ -> keys));
          Map<String, Set<Field>> disconnected = new HashMap<>(departed);
          if (sorts.stream().anyMatch(sort -> isSameSort(sort, arrival.sort))) {
            GraphNode own = Objects.requireNonNull(findSortVersion(base, arrival.sort));
            disconnected.keySet().removeAll(listIngestorIds(base, own.nodeKey()));
          }
          return sorts.stream()
              .map(sort ->
                  new Move(
                      sort,
                      isSameSort(sort, arrival.sort) ? departed : disconnected,
                      false,
                      Set.of(backlog.streamKey)));
        });
  }

  /** No key has an order across a change that gives its ingestor's records another key. */
  private boolean isInterrupted(Move departure, Move arrival) {
    if (isSameSort(departure.sort, arrival.sort) && !changesStream(departure, arrival)) {
      return departure.isDrained
          && !Collections.disjoint(flattenKeys(departure), flattenKeys(arrival));
    }
    return !departure.keysByIngestor.isEmpty()
        && !arrival.keysByIngestor.isEmpty()
        && !Collections.disjoint(listLineageKeys(departure), listLineageKeys(arrival));
  }

  private static boolean changesStream(Move departure, Move arrival) {
    return !departure.streamKeys.isEmpty()
        && !arrival.streamKeys.isEmpty()
        && !departure.streamKeys.equals(arrival.streamKeys);
  }

  private @Nullable String findExchange() {
    Set<List<Object>> checkedPairs = new HashSet<>();
    for (FlowChange change : plan.transition().streamChanges()) {
      String destination = change.newNode() == null ? null : change.newNode().destination();
      long streamKey = change.ingestorKey();
      if (destination == null
          || !base.startsStream(streamKey)
          || !checkedPairs.add(List.of(streamKey, destination))) {
        continue;
      }
      GraphNode emitter = graph.getNodeByKey(change.nodeKey());
      List<GraphNode> sorts = SortedPaths.findSorts(base, streamKey);
      if (!sorts.isEmpty()
          && !SortedPaths.findSorts(graph, streamKey).isEmpty()
          && exchangesIngestors(change, emitter, getBacklogs(destination))
          && !sorts.stream().allMatch(sort -> staysBypassed(sort, emitter))) {
        return describeConflict(
            "The sort in %s would take keys over from another path while it can hold records of keys that have left it, and those paths would wait for each other",
            sorts.getFirst(), emitter);
      }
    }
    return null;
  }

  private boolean exchangesIngestors(FlowChange change, GraphNode emitter, List<Backlog> backlogs) {
    long streamKey = change.ingestorKey();
    Set<String> backlogIds = new HashSet<>();
    Set<String> heldIds = new HashSet<>();
    boolean isAwaited = false;
    for (Backlog backlog : backlogs) {
      (backlog.streamKey == streamKey ? heldIds : backlogIds).addAll(backlog.ingestorIds);
      isAwaited |= backlog.streamKey == streamKey && backlog.isAwaited;
    }
    Set<String> before =
        findStreamKeys(base, emitter).contains(streamKey)
            ? followRenames(listIngestorIds(base, streamKey))
            : Set.of();
    Set<String> after = listIngestorIds(graph, streamKey);
    Set<String> stayingIds = Sets.intersection(before, after);
    Set<String> departedIds =
        Sets.difference(Sets.union(before, followRenames(heldIds)), stayingIds);
    if (departedIds.isEmpty() && !isAwaited) {
      return false;
    }
    Set<String> earlierIds = Sets.union(backlogIds, findOtherIngestors(base, emitter, streamKey));
    Set<String> otherIds = Sets.union(earlierIds, findOtherIngestors(graph, emitter, streamKey));
    return (isAwaited || sharesLineage(departedIds, otherIds)) && sharesLineage(after, earlierIds);
  }

  /**
   * Returns a function from a destination of {@code sort} in {@code version} to the ingestors that
   * the sort does not lead there in {@code other} through the same streams. After a drain, those
   * are all.
   */
  private Function<GraphNode, Move> compareVersions(
      Graph version, GraphNode sort, Graph other, boolean isDrained) {
    Move all = new Move(sort, RelayKeys.mapKeysByIngestor(version, sort), isDrained);
    GraphNode counterpart = isDrained ? null : findSortVersion(other, sort);
    if (counterpart == null) {
      return _ -> all;
    }
    Set<String> sharedIds = followRenames(listIngestorIds(other, counterpart.nodeKey()));
    Map<String, Set<Field>> keysByIngestor = new HashMap<>(all.keysByIngestor);
    keysByIngestor.keySet().removeIf(id -> sharedIds.contains(newIds.getOrDefault(id, id)));
    Move some = new Move(sort, keysByIngestor, false);
    List<GraphNode> otherDestinations = SortedPaths.findDestinations(other, counterpart);
    Predicate<GraphNode> isShared =
        Destinations.matchAny(otherDestinations, Destinations::listOrderKeys);
    SetMultimap<String, Long> otherStreamKeys = HashMultimap.create();
    for (GraphNode node : otherDestinations) {
      Set<Long> streamKeys = findSortedStreamKeys(other, counterpart, node);
      Destinations.listOrderKeys(node).forEach(key -> otherStreamKeys.putAll(key, streamKeys));
    }
    return destination -> {
      Set<Long> streamKeys = findSortedStreamKeys(version, sort, destination);
      Destinations.listOrderKeys(destination)
          .forEach(key -> streamKeys.removeAll(otherStreamKeys.get(key)));
      return isShared.test(destination) && streamKeys.isEmpty()
          ? some
          : new Move(sort, all.keysByIngestor, false, streamKeys);
    };
  }

  /**
   * Returns the streams through which {@code destination} reads {@code sort} if it is an emitter.
   * Another stream before keyed state drains the sort.
   */
  private static Set<Long> findSortedStreamKeys(
      Graph version, GraphNode sort, GraphNode destination) {
    return version.getExecutedFlows(destination.nodeKey()).inputs().keySet().stream()
        .filter(
            key -> destination.sink() != null && SortedPaths.findSorts(version, key).contains(sort))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private List<GraphNode> findDestinations(Graph version, GraphNode sort, boolean isDrained) {
    return isDrained
        ? SortedPaths.findDrainDestinations(
            version,
            sort,
            Objects.requireNonNull(findSortVersion(base, sort)),
            node ->
                splitKeys.contains(node.getIdentityKey())
                    || resetKeys.contains(node.getIdentityKey()))
        : SortedPaths.findDestinations(version, sort);
  }

  private boolean staysBypassed(GraphNode oldSort, GraphNode destination) {
    GraphNode sort = findSortVersion(graph, oldSort);
    return sort != null
        && isBypassed(base, oldSort, destination)
        && isBypassed(graph, sort, destination);
  }

  /** Returns whether an {@code allowReorder} has set the order at the destination aside. */
  private boolean isBypassed(Graph version, GraphNode sort, GraphNode destination) {
    return bypassTests
        .computeIfAbsent(
            List.of(version, sort.nodeKey()),
            _ ->
                Destinations.matchAny(
                    SortBypasses.findBypassed(version, sort), Destinations::listOrderKeys))
        .test(destination);
  }

  private List<Backlog> getBacklogs(String destination) {
    return backlogsByDestination.computeIfAbsent(destination, listBacklogs);
  }

  /** Returns the ingestors that reach the sink of {@code emitter} through another stream. */
  private Set<String> findOtherIngestors(Graph version, GraphNode emitter, long streamKey) {
    return findStreamKeys(version, emitter).stream()
        .filter(key -> key != streamKey)
        .flatMap(key -> listIngestorIds(version, key).stream())
        .collect(Collectors.toSet());
  }

  /** Returns the streams that reach the sink of {@code emitter} in {@code version}. */
  private Set<Long> findStreamKeys(Graph version, GraphNode emitter) {
    SetMultimap<String, Long> keysBySink =
        streamKeysBySink.computeIfAbsent(version, SortInterruptions::indexStreamKeys);
    return Destinations.listSystemKeys(emitter).stream()
        .flatMap(key -> keysBySink.get(key).stream())
        .collect(Collectors.toSet());
  }

  private static SetMultimap<String, Long> indexStreamKeys(Graph version) {
    SetMultimap<String, Long> keysBySink = HashMultimap.create();
    for (GraphNode node : version.getNodes()) {
      if (node.sink() != null) {
        Set<Long> streamKeys = version.getExecutedFlows(node.nodeKey()).inputs().keySet();
        Destinations.listSystemKeys(node).forEach(key -> keysBySink.putAll(key, streamKeys));
      }
    }
    return keysBySink;
  }

  private Set<String> followRenames(Set<String> ids) {
    return ids.stream().map(id -> newIds.getOrDefault(id, id)).collect(Collectors.toSet());
  }

  private boolean sharesLineage(Collection<String> ids, Collection<String> otherIds) {
    Set<String> lineages = ids.stream().map(this::getLineage).collect(Collectors.toSet());
    return otherIds.stream().map(this::getLineage).anyMatch(lineages::contains);
  }

  private Set<List<Object>> listLineageKeys(Move move) {
    Set<List<Object>> pairs = new HashSet<>();
    move.keysByIngestor.forEach(
        (id, keys) -> keys.forEach(key -> pairs.add(List.of(getLineage(id), key))));
    return pairs;
  }

  /** Returns a value that is equal for an ingestor and those that can continue its keys. */
  private String getLineage(String ingestorId) {
    String id = newIds.getOrDefault(ingestorId, ingestorId);
    return graph.findNode(id) == null
            || base.findNode(plan.summary().renames().getOrDefault(id, id)) == null
        ? REPLACEMENT_ID
        : id;
  }

  private static Set<Field> flattenKeys(Move move) {
    return move.keysByIngestor.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  private static Set<String> listIngestorIds(Graph version, long streamKey) {
    GraphNode node = version.findNodeByKey(streamKey);
    return node == null
        ? Set.of()
        : version.getFlows(node.nodeId()).values().stream()
            .map(Flow::getIngestorId)
            .collect(Collectors.toSet());
  }

  /** Another number of instances gives a sort another node key. */
  private @Nullable GraphNode findSortVersion(Graph version, GraphNode sort) {
    String id = sort.nodeId();
    return Stream.of(id, newIds.get(id), plan.summary().renames().get(id))
        .filter(Objects::nonNull)
        .map(version::findNode)
        .filter(node -> node != null && isSameSort(node, sort) && node.getLogic().hasSort())
        .findFirst()
        .orElse(null);
  }

  private static boolean isSameSort(GraphNode sort, GraphNode other) {
    return sort.getIdentityKey() == other.getIdentityKey();
  }

  /** An emitter that replaces another one under its id continues that stream, after its backlog. */
  private static List<String> listSuccessorKeys(GraphNode node) {
    List<String> keys = new ArrayList<>(Destinations.listOrderKeys(node));
    if (Destinations.hasStreamPerEmitter(node)) {
      Destinations.listSystemKeys(node).forEach(key -> keys.add(node.nodeId() + "@" + key));
    }
    return keys;
  }

  private static String describeConflict(
      String causeFormat, GraphNode sort, GraphNode destination) {
    return "%s, so the %s of %s can get older records of a key after newer ones. Submit the change with a new id and allowReorder=true (--force); to keep the order, first stop the sources until the sort is empty"
        .formatted(
            causeFormat.formatted(sort.nodeId()),
            destination.sink() == null ? "state" : "sink",
            destination.nodeId());
  }
}

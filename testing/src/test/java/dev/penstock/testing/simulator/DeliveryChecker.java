package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.FenceChecker.FENCE_TIMEOUT_NANOS;

import dev.penstock.testing.simulator.ExpectedResults.Arrival;
import dev.penstock.testing.simulator.ExpectedResults.Entry;
import dev.penstock.testing.simulator.RunHistory.Output;
import dev.penstock.testing.simulator.RunHistory.Repair;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;

/** Matches first deliveries with expected outputs, and checks ids and order at each destination. */
final class DeliveryChecker {
  /** What a sink can see of an output, apart from its id. */
  private record Content(
      int emitterIndex,
      Object key,
      Object sequence,
      Object value,
      Object path,
      long revision,
      String format,
      List<Object> aggregates,
      boolean isRejected) {}

  /** The records that P8 orders: those of one key and origin at one destination. */
  private record Stream(int destination, String key, int windowIndex) {}

  /** The part of an emitter's flow between two barriers. */
  private record Segment(int emitterIndex, long openRevision, long closeRevision) {}

  /**
   * A first delivery at one destination, and the repairs of its segment until then.
   *
   * @param isDuplicate whether another destination has already received the output
   */
  private record Delivery(
      Arrival arrival,
      Segment segment,
      List<Repair> repairs,
      boolean isDuplicate,
      long timeNanos) {}

  /** The expected outputs that have equal content, as a diamond of relays produces. */
  private static final class Copies {
    final List<Arrival> arrivals = new ArrayList<>(1);
    final Map<Integer, Integer> idCountsByDestination = new HashMap<>(2);

    /** When a destination other than the original one first received a copy. */
    long redirectedNanos = Long.MAX_VALUE;
  }

  private final Revisions revisions;
  private final List<Repair> repairs;
  private final Map<Content, Copies> copiesByContent = new LinkedHashMap<>();

  /** Each list is in send order. */
  private final Map<Stream, List<Delivery>> deliveriesByStream = new HashMap<>();

  /** The delivered outputs of each destination, key, sequence and window. */
  private final Map<List<Object>, List<Output>> outputsByReading = new HashMap<>();

  DeliveryChecker(Revisions revisions, List<Arrival> expectedOutputs) {
    this.revisions = revisions;
    repairs = revisions.listRepairs();
    for (Arrival output : expectedOutputs) {
      Entry entry = output.entry();
      Content content =
          new Content(
              output.node().index(),
              entry.reading().key,
              entry.reading().sequence,
              entry.reading().value,
              output.path(),
              entry.revision(),
              output.node().getFormat(),
              entry.aggregates(),
              output.isRejected());
      copiesByContent.computeIfAbsent(content, _ -> new Copies()).arrivals.add(output);
    }
  }

  /** Checks the next first delivery, and returns the expected output that it is. */
  Arrival checkDelivery(Output output) {
    Map<String, Object> fields = output.fields();
    Copies copies =
        copiesByContent.get(
            new Content(
                NodeSpec.getIndex(output.nodeId()),
                fields.get("key"),
                fields.get("seq"),
                fields.get("value"),
                fields.get("path"),
                output.revision(),
                output.format(),
                WindowChecker.getAggregates(output),
                output.isRejected()));
    if (copies == null) {
      throw new AssertionError(
          "P1, P5 or P8: no record has the output %s; expected one of %s"
              .formatted(output, describeOutputs(output)));
    }
    int idCount = copies.idCountsByDestination.merge(output.destination(), 1, Integer::sum);
    if (idCount > copies.arrivals.size()) {
      throw new AssertionError("P4: an output has a second id: " + output);
    }
    Arrival arrival = copies.arrivals.get(idCount - 1);
    if (arrival.entry().windowIndex() == 0
        && !RunChecker.removeSuffix(output.id()).equals(arrival.entry().reading().id)) {
      throw new AssertionError(
          "P4: the receipt has id=" + arrival.entry().reading().id + ", unlike " + output);
    }
    List<Repair> earlierRepairs = selectSubmitted(findRepairs(arrival), output.timeNanos());
    if (output.destination() != arrival.node().destination()
        && earlierRepairs.stream().noneMatch(r -> r.destination() == output.destination())) {
      throw new AssertionError("P3: wrong destination: " + output);
    }
    checkFence(output, arrival, copies, earlierRepairs);
    boolean isDuplicate = copies.idCountsByDestination.size() > 1;
    checkOrder(
        output,
        new Delivery(
            arrival, getSegment(arrival), earlierRepairs, isDuplicate, output.timeNanos()));
    recordReading(output);
    return arrival;
  }

  /** Once a redirected output has arrived, the replaced task stops sending to the former sink. */
  private static void checkFence(
      Output output, Arrival arrival, Copies copies, List<Repair> earlierRepairs) {
    if (output.destination() != arrival.node().destination()) {
      copies.redirectedNanos = Math.min(copies.redirectedNanos, output.timeNanos());
    } else if (output.timeNanos() - copies.redirectedNanos > FENCE_TIMEOUT_NANOS
        && earlierRepairs.stream()
            .noneMatch(repair -> repair.destination() == output.destination())) {
      throw new AssertionError(
          "P3: a replaced task delivered %s, whose redirect had arrived at timeNanos=%d"
              .formatted(output, copies.redirectedNanos));
    }
  }

  /** Records that the destination of {@code output} has its reading or window. */
  void recordReading(Output output) {
    getDeliveredOutputs(
            output.destination(),
            output.fields().get("key"),
            output.fields().get("seq"),
            WindowChecker.getAggregates(output))
        .add(output);
  }

  private List<Output> getDeliveredOutputs(
      int destination, Object key, Object sequence, List<Object> aggregates) {
    return outputsByReading.computeIfAbsent(
        List.of(destination, key, sequence, aggregates), _ -> new ArrayList<>());
  }

  /** Returns whether {@code destination} has the reading, and not only other elements of it. */
  private boolean hasEqualCopy(Arrival arrival, int destination) {
    RunHistory.Reading reading = arrival.entry().reading();
    return getDeliveredOutputs(
            destination, reading.key, reading.sequence, arrival.entry().aggregates())
        .stream()
        .anyMatch(
            output -> compareCopies((String) output.fields().get("path"), arrival.path()) == 0);
  }

  /** Compares the copy indexes of two paths that separate in an {@code explode}, or returns 0. */
  private static int compareCopies(String firstPath, String secondPath) {
    int index = Arrays.mismatch(firstPath.toCharArray(), secondPath.toCharArray());
    return index > 0 && firstPath.charAt(index - 1) == 'c'
        ? Character.compare(firstPath.charAt(index), secondPath.charAt(index))
        : 0;
  }

  /** Checks the order of a reprocessed record's first output, which no repair has moved. */
  void checkUnmovedOrder(Output output, Arrival original) {
    checkOrder(
        output, new Delivery(original, getSegment(original), List.of(), false, output.timeNanos()));
  }

  private static List<Repair> selectSubmitted(List<Repair> repairs, long timeNanos) {
    return repairs.stream().filter(repair -> repair.submitNanos() <= timeNanos).toList();
  }

  /** Describes an undelivered output that cannot belong to a dead destination, or returns null. */
  String findMissingOutput(Set<Integer> deadDestinations) {
    for (Copies copies : copiesByContent.values()) {
      Arrival arrival = copies.arrivals.getFirst();
      int idCount = copies.idCountsByDestination.values().stream().reduce(0, Integer::sum);
      if (idCount < copies.arrivals.size()
          && findDestinations(arrival).stream()
              .noneMatch(id -> id == Repair.DISCARDED || deadDestinations.contains(id))) {
        return "no sink has received " + RunChecker.describe(arrival);
      }
    }
    return null;
  }

  boolean isDiscarded(Arrival arrival) {
    return findDestinations(arrival).contains(Repair.DISCARDED);
  }

  /** Returns the destinations that an undelivered output can be waiting for. */
  private List<Integer> findDestinations(Arrival arrival) {
    List<Repair> applicable = findRepairs(arrival);
    List<Integer> destinations =
        new ArrayList<>(applicable.stream().map(Repair::destination).toList());
    long closeRevision = getSegment(arrival).closeRevision;
    boolean hasLeft =
        applicable.stream()
            .anyMatch(repair ->
                repair.isAccepted()
                    && (arrival.entry().windowIndex() == 0
                        || hasMovedBy(arrival, repair.beforeRevision()))
                    && (!repair.isChange() || repair.beforeRevision() == closeRevision));
    if (!hasLeft) {
      destinations.add(arrival.node().destination());
    }
    return destinations;
  }

  /** Returns whether the emitter has left its sink, which closes the segments of all streams. */
  private boolean hasMovedBy(Arrival arrival, long lastRevision) {
    return LongStream.rangeClosed(arrival.entry().revision(), lastRevision)
        .mapToObj(revision -> revisions.getGraph(revision).get(arrival.node().index()))
        .anyMatch(
            emitter -> emitter == null || emitter.destination() != arrival.node().destination());
  }

  /**
   * Returns whether the last repair may have taken an output from {@code destination}. A request
   * that was in flight can still arrive there, after the records that no longer wait for it.
   */
  private static boolean isTakenAway(int destination, List<Repair> repairs) {
    long assignedNanos =
        repairs.stream()
            .filter(repair -> repair.isAccepted() && repair.destination() == destination)
            .mapToLong(Repair::submitNanos)
            .max()
            .orElse(0);
    return repairs.stream()
        .anyMatch(repair ->
            repair.destination() == Repair.DISCARDED
                || (repair.destination() != destination && repair.answerNanos() >= assignedNanos));
  }

  /**
   * Returns whether a repair took the output from {@code destination} and another destination then
   * received it. If the rest of its backlog has returned, only a request that was in flight at that
   * repair still has it.
   */
  private static boolean isLateDuplicate(Delivery delivery, int destination) {
    long assignedNanos =
        delivery.arrival.node().destination() == destination
            ? 0
            : delivery.repairs.stream()
                .filter(repair -> repair.destination() == destination)
                .mapToLong(Repair::submitNanos)
                .min()
                .orElseThrow();
    return delivery.isDuplicate
        && delivery.repairs.stream()
            .anyMatch(repair ->
                repair.destination() != destination && repair.answerNanos() >= assignedNanos);
  }

  private void checkOrder(Output output, Delivery delivery) {
    Entry entry = delivery.arrival.entry();
    List<Delivery> earlier =
        deliveriesByStream.computeIfAbsent(
            new Stream(output.destination(), entry.reading().key, entry.windowIndex()),
            _ -> new ArrayList<>());
    for (Delivery other : earlier) {
      if (other.arrival.entry().sendIndex() == entry.sendIndex()
          && other.segment.emitterIndex != delivery.segment.emitterIndex
          && compareCopies(other.arrival.path(), delivery.arrival.path()) > 0
          && delivery.repairs.isEmpty()
          && other.repairs.isEmpty()
          && isFirstOfRecord(delivery, other, output.destination())) {
        throw new AssertionError(
            "P8: %s arrived after the later copy %s"
                .formatted(output, RunChecker.describe(other.arrival)));
      }
    }
    int index = earlier.size();
    while (index > 0 && earlier.get(index - 1).arrival.index() > delivery.arrival.index()) {
      Delivery overtaker = earlier.get(--index);
      if (mustPrecede(delivery, overtaker, output.destination())) {
        throw new AssertionError(
            "P8: %s arrived after %s".formatted(output, RunChecker.describe(overtaker.arrival)));
      }
    }
    earlier.add(index, delivery);
  }

  /** Returns whether P8 orders two outputs, of which {@code first} was evaluated first. */
  private boolean mustPrecede(Delivery first, Delivery second, int destination) {
    boolean isSameEntry = first.arrival.entry().sendIndex() == second.arrival.entry().sendIndex();
    boolean isSameEmitter = first.segment.emitterIndex == second.segment.emitterIndex;
    if (isSameEntry) {
      // A redirect can divide equal copies between destinations, which hides their indexes.
      return isSameEmitter && first.repairs.isEmpty() && second.repairs.isEmpty();
    }
    if (first.timeNanos - second.timeNanos <= FENCE_TIMEOUT_NANOS
        && (isTakenAway(destination, selectSubmitted(first.repairs, second.timeNanos))
            || isLateDuplicate(first, destination))) {
      return false;
    }
    if (first.segment.equals(second.segment)) {
      return true;
    }
    if (isReorderAllowed(first, second, destination)) {
      return false;
    }
    if (first.arrival.entry().getIngestorIndex() != second.arrival.entry().getIngestorIndex()) {
      // P8 is per ingestor. A renamed one is its continuation at the emitters that it takes over.
      boolean isTakeover = first.segment.closeRevision == second.segment.openRevision;
      if (!isTakeover || (!isSameEmitter && !first.repairs.isEmpty())) {
        return isSameEmitter
            && revisions.keepsNode(
                first.segment.emitterIndex,
                first.segment.openRevision,
                second.segment.openRevision);
      }
    }
    return isSameEmitter
        || isFirstOfRecord(first, second, destination)
        || !areConcurrent(first.arrival, second.arrival, destination);
  }

  /** Returns whether P8 orders {@code first} also against an emitter that runs beside its own. */
  private boolean isFirstOfRecord(Delivery first, Delivery second, int destination) {
    Entry entry = first.arrival.entry();
    return first.repairs.stream().allMatch(Repair::keepsOrder)
        && second.repairs.stream().allMatch(Repair::keepsOrder)
        && entry.getIngestorIndex() == second.arrival.entry().getIngestorIndex()
        && !hasEqualCopy(first.arrival, destination);
  }

  /**
   * Returns whether a command with {@code allowReorder} has brought {@code first} to a destination
   * to which the emitter of {@code second} had already been sending.
   */
  private boolean isReorderAllowed(Delivery first, Delivery second, int destination) {
    boolean hasBeenElsewhere =
        first.arrival.node().destination() != destination
            || first.repairs.stream().anyMatch(repair -> repair.destination() != destination);
    return hasBeenElsewhere
        && first.repairs.stream()
            .anyMatch(repair ->
                !repair.keepsOrder()
                    && repair.destination() == destination
                    && revisions.hasUsedDestination(
                        second.segment.emitterIndex, destination, repair));
  }

  /** Returns whether one revision sends the two records through both of their emitters. */
  private boolean areConcurrent(Arrival first, Arrival second, int destination) {
    return LongStream.rangeClosed(first.entry().revision(), second.entry().revision())
        .anyMatch(revision ->
            List.of(first, second).stream()
                .allMatch(emitter ->
                    revisions.canDeliver(revision, first.entry(), emitter, destination)
                        || revisions.canDeliver(revision, second.entry(), emitter, destination)));
  }

  private Segment getSegment(Arrival arrival) {
    int emitterIndex = arrival.node().index();
    long revision = arrival.entry().revision();
    var barriers = revisions.getSegmentBounds(arrival.entry(), emitterIndex);
    return new Segment(
        emitterIndex,
        Objects.requireNonNull(
            barriers.floor(revision), () -> "P10: no scope has " + RunChecker.describe(arrival)),
        Objects.requireNonNullElse(barriers.higher(revision), Long.MAX_VALUE));
  }

  List<Repair> findRepairs(Arrival arrival) {
    return repairs.stream()
        .filter(repair -> repair.emitterIndex() == arrival.node().index())
        .filter(repair -> selectsArrival(repair, arrival))
        .toList();
  }

  private boolean selectsArrival(Repair repair, Arrival arrival) {
    Segment segment = getSegment(arrival);
    if (segment.closeRevision > repair.beforeRevision()) {
      return false;
    }
    // A change moves no emitter that an earlier change has removed, although it has the same id.
    return !repair.isChange()
        || revisions.keepsNode(
            segment.emitterIndex, segment.openRevision, repair.beforeRevision() - 1);
  }

  /** Describes what the emitter of {@code output} should deliver for the same reading. */
  private List<String> describeOutputs(Output output) {
    return copiesByContent.entrySet().stream()
        .filter(entry ->
            entry.getKey().emitterIndex == NodeSpec.getIndex(output.nodeId())
                && entry.getKey().key.equals(output.fields().get("key"))
                && entry.getKey().sequence.equals(output.fields().get("seq")))
        .map(entry -> RunChecker.describe(entry.getValue().arrivals.getFirst()))
        .toList();
  }
}

package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.ExpectedResults.Arrival;
import dev.penstock.testing.simulator.ExpectedResults.Entry;
import dev.penstock.testing.simulator.RunHistory.Output;
import dev.penstock.testing.simulator.RunHistory.Reprocess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Checks the records that may have been in a reprocessed backlog. Timing decides which logic each
 * one gets, so each output must be a result of one version, and one version's results must be
 * complete.
 */
final class ReprocessChecker {
  /** What an {@code explode} step appends to the field {@code path}. */
  private static final Pattern COPY_TAG = Pattern.compile("c\\d+");

  /** A reading or a window's output at one emitter. */
  private record RecordKey(
      int emitterIndex, Object key, Object sequence, long revision, List<Object> aggregates) {}

  /** The results of one record under one logic. */
  private static final class Version {
    final List<Arrival> outputs = new ArrayList<>();
    final List<Arrival> failures = new ArrayList<>();

    /** The revision of the logic. */
    final long revision;

    /** Whether the operator had to accept a result that neither revision gives. */
    final boolean mixesRevisions;

    Version(long revision, boolean mixesRevisions) {
      this.mixesRevisions = mixesRevisions;
      this.revision = revision;
    }
  }

  /** The versions of each record by the time from which they apply; 0 is the original. */
  private final Map<RecordKey, NavigableMap<Long, Version>> versionsByRecord =
      new LinkedHashMap<>();

  private final Map<RecordKey, List<Output>> outputsByRecord = new HashMap<>();
  private final Revisions revisions;
  private final ExpectedResults expected;

  ReprocessChecker(List<Reprocess> reprocesses, Revisions revisions, ExpectedResults expected) {
    this.revisions = revisions;
    this.expected = expected;
    for (Reprocess reprocess : reprocesses) {
      for (Entry entry : expected.pathsByEntry.keySet()) {
        if (selectsEntry(reprocess, entry, revisions)) {
          ExpectedResults results =
              expected.reprocessEntry(entry, reprocess.emitterIndex(), reprocess.revision());
          Version version =
              versionsByRecord
                  .computeIfAbsent(
                      getKey(reprocess.emitterIndex(), entry),
                      _ -> new TreeMap<>(Map.of(0L, new Version(entry.revision(), false))))
                  .computeIfAbsent(
                      reprocess.submitNanos(),
                      _ -> new Version(reprocess.revision(), reprocess.mixesRevisions()));
          version.outputs.addAll(results.outputs);
          results.failures.values().forEach(version.failures::addAll);
        }
      }
    }
    expected.outputs.stream()
        .filter(this::coversArrival)
        .forEach(arrival ->
            versionsByRecord
                .get(getKey(arrival.node().index(), arrival.entry()))
                .get(0L)
                .outputs
                .add(arrival));
  }

  boolean coversArrival(Arrival arrival) {
    return versionsByRecord.containsKey(getKey(arrival.node().index(), arrival.entry()));
  }

  boolean coversOutput(Output output) {
    return versionsByRecord.containsKey(getKey(output));
  }

  /** Returns whether a reprocess may have given one record's id to both outputs. */
  boolean isCorrection(Output first, Output second) {
    if (hasChangedEmitter(first, second) || hasChangedEmitter(second, first)) {
      return true;
    }
    return coversOutput(first)
        && getKey(first).equals(getKey(second))
        && (!first.fields().keySet().equals(second.fields().keySet())
            || versionsByRecord.get(getKey(first)).values().stream()
                .anyMatch(version -> hasOutput(version, first) != hasOutput(version, second)));
  }

  /**
   * Returns whether only a reprocess produces {@code output}, and has taken that copy from the
   * emitter of {@code other}. Such a record may reach both emitters only if the leader has refused
   * the reprocess without allowMixedRevisions.
   */
  private boolean hasChangedEmitter(Output output, Output other) {
    RecordKey key = getKey(output);
    RecordKey otherKey = getKey(other);
    int otherIndex = otherKey.emitterIndex;
    return coversOutput(output)
        && key.emitterIndex != otherIndex
        && otherKey.equals(
            new RecordKey(otherIndex, key.key, key.sequence, key.revision, key.aggregates))
        && !hasOutput(versionsByRecord.get(key).get(0L), output)
        && versionsByRecord.get(key).subMap(0L, false, output.timeNanos(), true).values().stream()
            .filter(version -> version.mixesRevisions)
            .anyMatch(version ->
                version.outputs.stream()
                    .anyMatch(arrival ->
                        matchesOutput(arrival, output)
                            && (!revisions.keepsNode(otherIndex, key.revision, version.revision)
                                || expected
                                    .reprocessEntry(arrival.entry(), otherIndex, version.revision)
                                    .outputs
                                    .stream()
                                    .noneMatch(kept ->
                                        listCopies(kept.path())
                                            .equals(listCopies(arrival.path()))))));
  }

  private static List<String> listCopies(String path) {
    return COPY_TAG.matcher(path).results().map(MatchResult::group).toList();
  }

  /** Returns the dead letters that a reprocess may add. */
  Stream<Arrival> listFailures() {
    return versionsByRecord.values().stream()
        .flatMap(versions -> versions.values().stream())
        .flatMap(version -> version.failures.stream());
  }

  /** Checks the next delivery of a covered record. */
  void checkOutput(Output output, DeliveryChecker deliveries) {
    NavigableMap<Long, Version> versions = versionsByRecord.get(getKey(output));
    Arrival arrival =
        versions.headMap(output.timeNanos(), true).values().stream()
            .flatMap(version -> version.outputs.stream())
            .filter(candidate -> matchesOutput(candidate, output))
            .filter(candidate ->
                candidate.node().destination() == output.destination()
                    || deliveries.findRepairs(candidate).stream()
                        .anyMatch(repair -> repair.destination() == output.destination()))
            .findFirst()
            .orElseThrow(() ->
                new AssertionError(
                    "P3 or P5: no version of a reprocessed record has the output " + output));
    if (output.getWindowIndex() == 0) {
      RunChecker.requireEqual(
          "P4: id of a reprocessed record",
          arrival.entry().reading().id,
          RunChecker.removeSuffix(output.id()));
    }
    List<Output> outputs = outputsByRecord.computeIfAbsent(getKey(output), _ -> new ArrayList<>());
    if (outputs.isEmpty()
        && deliveries.findRepairs(arrival).isEmpty()
        && versions.values().stream()
            .allMatch(version ->
                version.outputs.stream()
                    .anyMatch(other -> other.node().destination() == output.destination()))) {
      deliveries.checkUnmovedOrder(output, versions.get(0L).outputs.getFirst());
    }
    outputs.add(output);
    deliveries.recordReading(output);
  }

  /** Describes a record that is not discarded and has no complete version, or returns null. */
  String findMissingOutput(DeliveryChecker deliveries, Predicate<Arrival> hasDeadLetter) {
    for (var entry : versionsByRecord.entrySet()) {
      List<Output> outputs = outputsByRecord.getOrDefault(entry.getKey(), List.of());
      Predicate<Arrival> isDelivered =
          arrival -> outputs.stream().anyMatch(output -> matchesOutput(arrival, output));
      Collection<Version> versions = entry.getValue().values();
      if (versions.stream()
              .noneMatch(version ->
                  version.outputs.stream().allMatch(isDelivered)
                      && version.failures.stream().allMatch(hasDeadLetter))
          && !deliveries.isDiscarded(entry.getValue().get(0L).outputs.getFirst())) {
        return "no version of the reprocessed " + entry.getKey() + " is complete";
      }
    }
    return null;
  }

  private static boolean selectsEntry(Reprocess reprocess, Entry entry, Revisions revisions) {
    int emitterIndex = reprocess.emitterIndex();
    long rangeRevision = Math.max(entry.revision(), reprocess.firstRevision());
    Long closeRevision = revisions.getSegmentBounds(entry, emitterIndex).higher(rangeRevision);
    return (entry.revision() == rangeRevision || mayReachSortAfter(entry, rangeRevision, revisions))
        && closeRevision != null
        && closeRevision <= reprocess.revision()
        && revisions.keepsNode(emitterIndex, entry.revision(), reprocess.revision())
        && revisions.keepsNode(entry.getStreamIndex(), entry.revision(), reprocess.revision())
        && Stream.of(entry.revision(), reprocess.revision())
            .map(revisions::getGraph)
            .allMatch(graph ->
                graph.containsKey(emitterIndex)
                    && Revisions.isUpstream(
                        graph, entry.getStreamIndex(), graph.get(emitterIndex)));
  }

  /**
   * A sorted record belongs to the range in which it reached the sort. Changes of other ingestors
   * open ranges up to {@code revision} without raising the record's revision.
   */
  private static boolean mayReachSortAfter(Entry entry, long revision, Revisions revisions) {
    return entry.windowIndex() != 0
        && revisions.isSort(entry.windowIndex())
        && revisions
            .getBarriers(entry.getIngestorIndex(), entry.windowIndex())
            .subSet(entry.revision(), false, revision, true)
            .isEmpty();
  }

  private static boolean hasOutput(Version version, Output output) {
    return version.outputs.stream().anyMatch(arrival -> matchesOutput(arrival, output));
  }

  private static boolean matchesOutput(Arrival arrival, Output output) {
    return arrival.path().equals(output.fields().get("path"))
        && output.fields().get("value").equals(arrival.entry().reading().value)
        && arrival.node().getFormat().equals(output.format())
        && arrival.isRejected() == output.isRejected();
  }

  private static RecordKey getKey(int emitterIndex, Entry entry) {
    return new RecordKey(
        emitterIndex,
        entry.reading().key,
        entry.reading().sequence,
        entry.revision(),
        entry.aggregates());
  }

  private static RecordKey getKey(Output output) {
    return new RecordKey(
        NodeSpec.getIndex(output.nodeId()),
        output.fields().get("key"),
        output.fields().get("seq"),
        output.revision(),
        WindowChecker.getAggregates(output));
  }
}

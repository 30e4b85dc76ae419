package dev.penstock.testing.simulator;

import dev.penstock.bench.reference.ReferenceSteps;
import dev.penstock.graph.Operation;
import dev.penstock.testing.simulator.RepartitionSource.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import tools.jackson.databind.json.JsonMapper;

/**
 * A billing job in a {@link RepartitionRun}: a lookup by time and a {@code resample}, whose changes
 * a window with {@code correctFor} sums. A third of the reads are late.
 */
final class CorrectionScenario {
  static final int INTERVAL_SINK = 3;
  static final int TOTAL_SINK = 4;
  private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(15);
  private static final long WINDOW_NANOS = TimeUnit.HOURS.toNanos(2);
  private static final String TARIFFS =
      "id,since,tariff\n0,1970-01-02T06:00:00Z,day\n0,,night\n1,1970-01-02T00:00:00Z,flat\n";

  private final RandomGenerator random;
  private final boolean hasKeyedRelay;
  private int version;

  CorrectionScenario(RandomGenerator random) {
    this.random = random;
    hasKeyedRelay = random.nextInt(3) == 0;
  }

  /** Returns the event time of the {@code number}-th record of {@code key}. */
  static long getTimeNanos(Object key, long number) {
    RandomGenerator source = new SplittableRandom(key.hashCode() * 100_003L + number);
    long index = 80 + 2 * number - (source.nextInt(3) == 0 ? source.nextInt(60) : 0);
    return index * INTERVAL_NANOS + (source.nextInt(3) == 0 ? source.nextLong(INTERVAL_NANOS) : 0);
  }

  List<Operation> createNodes() {
    return List.of(
        putIntervals(),
        putRelay(),
        putTotals(),
        RepartitionGraph.putEmitter("intervals", INTERVAL_SINK),
        RepartitionGraph.putEmitter("totals", TOTAL_SINK));
  }

  /** Returns a change that alters no result. */
  List<Operation> createEdit() {
    return List.of(
        switch (random.nextInt(3)) {
          case 0 -> putIntervals();
          case 1 -> putRelay();
          default -> putTotals();
        });
  }

  /** Returns the outputs of the resample by key, from the reference evaluator. */
  Map<Object, List<Map<String, Object>>> computeIntervals(List<RepartitionSource> sources) {
    ReferenceSteps reference =
        new ReferenceSteps(
            JsonMapper.shared().readTree(((Operation.Put) putIntervals()).definitionJson()),
            _ -> TARIFFS);
    Map<Object, List<Map<String, Object>>> intervalsByKey = new LinkedHashMap<>();
    for (RepartitionSource source : sources) {
      for (Row row : source.idsByRow.keySet()) {
        reference
            .processRecord(
                row.key(), Map.of("key", row.key(), "index", row.number(), "time", row.timeNanos()))
            .forEach(interval ->
                intervalsByKey.computeIfAbsent(row.key(), _ -> new ArrayList<>()).add(interval));
      }
    }
    return intervalsByKey;
  }

  /**
   * Checks that the versions of each window are consecutive, and that each sums more of its first
   * inputs. Returns the windows whose last version lacks some.
   */
  static List<List<Object>> checkTotals(
      Map<Object, List<Map<String, Object>>> intervalsByKey, List<RunHistory.Output> totals) {
    Map<List<Object>, List<Long>> sumsByWindow = new LinkedHashMap<>();
    intervalsByKey.forEach((key, intervals) -> {
      for (Map<String, Object> interval : intervals) {
        long startNanos = (Long) interval.get("intervalStart") / WINDOW_NANOS * WINDOW_NANOS;
        List<Long> sums =
            sumsByWindow.computeIfAbsent(
                List.of(key, startNanos), _ -> new ArrayList<>(List.of(0L)));
        sums.add(sums.getLast() + (Long) interval.get("change"));
      }
    });
    Map<List<Object>, Long> versions = new HashMap<>();
    Map<List<Object>, Integer> recordCounts = new HashMap<>();
    for (RunHistory.Output total : totals) {
      List<Object> window = List.of(total.fields().get("key"), total.fields().get("windowStart"));
      List<Long> sums = sumsByWindow.getOrDefault(window, List.of());
      int recordCount = Math.toIntExact((Long) total.fields().get("recordCount"));
      RunChecker.requireEqual(
          "version of " + total.id(),
          versions.merge(window, 1L, Long::sum),
          total.fields().get("version"));
      RunChecker.requireEqual(
          "recordCount of " + total.id() + " has grown, within its inputs",
          true,
          recordCount > recordCounts.getOrDefault(window, 0) && recordCount < sums.size());
      RunChecker.requireEqual(
          "wh of " + total.id(), sums.get(recordCount), total.fields().get("wh"));
      recordCounts.put(window, recordCount);
    }
    RunChecker.requireEqual(
        "Distinct window ids",
        (long) totals.size(),
        totals.stream().map(RunHistory.Output::id).distinct().count());
    return sumsByWindow.keySet().stream()
        .filter(
            window -> recordCounts.getOrDefault(window, 0) < sumsByWindow.get(window).size() - 1)
        .toList();
  }

  private Operation putIntervals() {
    return RepartitionGraph.put(
        "p.intervals",
        """
        'kind': 'junction', 'inputs': ['unique'], 'steps': [{'filter': 'index + %d > 0'}, {'drop': ['code']},
        {'lookup': {'table': 'sha256:%s', 'key': 'index %% 2', 'keyColumn': 'id', 'asOf': 'time', 'validFrom': 'since', 'fields': {'tariff': 'string'}}},
        {'set': {'register': 'index * 37 %% 1000'}},
        {'resample': {'time': 'time', 'every': '15m', 'counter': 'register', 'rollover': 1000, 'as': 'wh', 'correctFor': '12h'}}]\
        """
            .formatted(++version, LookupTables.storeText(TARIFFS)));
  }

  private Operation putRelay() {
    return RepartitionGraph.put(
        "p.between",
        "'kind': 'relay', 'inputs': ['intervals'], 'description': '%d'%s"
            .formatted(
                ++version,
                hasKeyedRelay ? ", 'key': 'key', 'partitions': " + random.nextInt(1, 5) : ""));
  }

  private Operation putTotals() {
    return RepartitionGraph.put(
        "p.totals",
        """
        'kind': 'junction', 'inputs': ['between'], 'steps': [{'window': {'time': 'intervalStart', 'size': '2h',
        'lateness': '%dh', 'idleTimeout': '%s', 'correctFor': '%dh', 'aggregates': {'wh': {'sum': 'change'}}}}]\
        """
            .formatted(random.nextInt(2), random.nextBoolean() ? "300ms" : "20s", 72 + ++version));
  }
}

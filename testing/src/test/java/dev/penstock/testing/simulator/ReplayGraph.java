package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.RepartitionGraph.put;

import dev.penstock.bench.reference.ReferenceSteps;
import dev.penstock.graph.Operation;
import dev.penstock.testing.simulator.RepartitionSource.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The graph of a {@link ReplayRun}. The ingestors feed the junction {@code clean}, which a bad
 * change edits, and a chain of stages follows. Stage i has an emitter with the destination i.
 */
final class ReplayGraph {
  private static final String RESAMPLE =
      "{'resample': {'time': 'time', 'every': '15m', 'counter': 'value', 'as': 'wh'%s}}";

  /**
   * One junction.
   *
   * @param identityField identifies an output within its key
   * @param valueFields those that the reference evaluator determines
   */
  record Stage(String steps, String identityField, List<String> valueFields) {
    /** Returns whether an output has several parts, whose values add up. */
    boolean hasParts() {
      return steps.contains("'split'");
    }
  }

  /** A chain of stages, and whether its repair needs {@code installState}. */
  enum Job {
    STATELESS(false, new Stage("{'set': {'twice': 'value * 2'}}", "index", List.of("twice"))),
    DEDUPLICATE(
        true,
        new Stage(
            "{'set': {'group': 'index / 3'}}, {'deduplicate': {'fields': ['key', 'group'], 'within': '30d'}}",
            "index",
            List.of("value"))),
    TOTAL(true, createTotal()),
    KEPT_WINDOW(false, createWindow("keep", "value")),
    SPLIT_WINDOW(false, createWindow("split", "value")),
    WINDOW_OF_TOTALS(true, createTotal(), createWindow("split", "total")),
    SORT(
        false,
        new Stage(
            "{'sort': {'time': 'time', 'lateness': '2h', 'idleTimeout': '7d'}}",
            "index",
            List.of("value"))),
    RESAMPLE(
        true,
        new Stage(ReplayGraph.RESAMPLE.formatted(""), "intervalStart", List.of("wh", "estimated"))),
    BILLING(
        true,
        new Stage(
            ReplayGraph.RESAMPLE.formatted(", 'correctFor': '30d'"),
            "intervalStart",
            List.of("wh", "estimated")),
        new Stage(
            "{'window': {'time': 'intervalStart', 'size': '2h', 'idleTimeout': 'IDLE', 'correctFor': '30d', 'aggregates': {'wh': {'sum': 'change'}}}}",
            "windowStart",
            List.of("wh"))),
    // The steps of these three are those of an EditedTotal.
    EDITED_TOTAL(true, new Stage("", "index", List.of("total"))),
    SORTED_TOTAL(false, new Stage("", "index", List.of("total"))),
    TOTAL_OF_WINDOWS(false, new Stage("", "windowStart", List.of("total")));

    final boolean installsState;

    @SuppressWarnings("ImmutableEnumChecker")
    final List<Stage> stages;

    Job(boolean installsState, Stage... stages) {
      this.installsState = installsState;
      this.stages = List.of(stages);
    }

    /**
     * Returns whether a window lacks {@code correctFor}, so that no edit of partitions is exact.
     */
    boolean hasPlainWindow() {
      return this == KEPT_WINDOW
          || this == SPLIT_WINDOW
          || this == WINDOW_OF_TOTALS
          || this == TOTAL_OF_WINDOWS;
    }

    /** Returns whether a replay can be inexact until later records have released the range. */
    boolean holdsRange() {
      return hasPlainWindow() || this == SORT || this == SORTED_TOTAL;
    }

    /**
     * Returns whether the live state stays wrong, so that only a replay after the load is final.
     */
    boolean keepsWrongState() {
      return this == SORTED_TOTAL || this == TOTAL_OF_WINDOWS;
    }
  }

  final Job job;

  /** Whether {@link #createNodes} omits the last stage, so that a replay must fill its sink. */
  final boolean addsLastStageLater;

  /** Null unless the run edits the stateful junctions. */
  final @Nullable EditedTotal editedTotal;

  private final RandomGenerator random;
  private final int[] partitionCounts;
  private final String idleTimeout;
  private final boolean hasKeyedRelay;

  /** Whether the second ingestor has a junction of its own, so that no change has it in scope. */
  private final boolean bypassesChanges;

  /**
   * By the first revision of the records, the factor that their values must have after the replays.
   */
  private final TreeMap<Long, Integer> factors = new TreeMap<>(Map.of(0L, 1));

  /** By the revisions that have edited {@code clean}, the indexes that it passes. */
  private final TreeMap<Long, LongPredicate> liveFilters = new TreeMap<>();

  private LongPredicate badFilter = _ -> true;

  ReplayGraph(RandomGenerator random, boolean hasFaults) {
    this.random = random;
    job = Job.values()[random.nextInt(Job.values().length)];
    boolean permitsMerge =
        job != Job.DEDUPLICATE && job != Job.RESAMPLE && job != Job.TOTAL_OF_WINDOWS;
    editedTotal =
        switch (job) {
          case EDITED_TOTAL -> new EditedTotal(random, EditedTotal.Holder.NONE);
          case SORTED_TOTAL -> new EditedTotal(random, EditedTotal.Holder.SORT);
          case TOTAL_OF_WINDOWS -> new EditedTotal(random, EditedTotal.Holder.WINDOW);
          default -> null;
        };
    partitionCounts = new int[permitsMerge ? random.nextInt(1, 3) : 1];
    hasKeyedRelay = job == Job.BILLING && random.nextInt(3) == 0;
    addsLastStageLater = job == Job.BILLING && random.nextInt(4) == 0;
    idleTimeout = random.nextBoolean() ? "300ms" : "7d";
    // An installation gives the second ingestor records in the range, so a replay needs the
    // positions of the splits, whose report a fault can lose.
    bypassesChanges =
        partitionCounts.length > 1
            && (job != Job.WINDOW_OF_TOTALS || !hasFaults)
            && random.nextBoolean();
  }

  private static Stage createTotal() {
    return new Stage(
        "{'state': {'total': {'initial': '0', 'update': 'state.total + value'}}}, {'set': {'total': 'state.total'}}",
        "index",
        List.of("total"));
  }

  private static Stage createWindow(String onChange, String summedField) {
    return new Stage(
        "{'window': {'time': 'time', 'size': '2h', 'idleTimeout': '7d', 'onChange': '%s', 'aggregates': {'sum': {'sum': '%s'}}}}"
            .formatted(onChange, summedField),
        "windowStart",
        List.of("sum", "recordCount"));
  }

  static String getEmitterId(int stageIndex) {
    return "p.out" + stageIndex;
  }

  List<String> listIngestorIds() {
    return IntStream.range(0, partitionCounts.length).mapToObj(index -> "p.in" + index).toList();
  }

  List<Operation> createNodes() {
    List<Operation> nodes = new ArrayList<>();
    IntStream.range(0, partitionCounts.length).forEach(index -> nodes.add(repartition(index)));
    nodes.add(putClean("index > 0", 1));
    if (bypassesChanges) {
      nodes.add(putFilter("p.other", List.of("p.in1"), "index > 0", 1));
    }
    if (hasKeyedRelay) {
      nodes.add(
          put("p.relay", "'kind': 'relay', 'inputs': ['stage0'], 'key': 'key', 'partitions': 2"));
    }
    IntStream.range(0, job.stages.size() - (addsLastStageLater ? 1 : 0))
        .forEach(index -> nodes.addAll(createStage(index)));
    return nodes;
  }

  List<Operation> createStage(int index) {
    List<Operation> nodes =
        new ArrayList<>(
            editedTotal == null
                ? List.of(putStage(index))
                : editedTotal.createNodes(getFirstInputs()));
    nodes.add(RepartitionGraph.putEmitter("stage" + index, index));
    return nodes;
  }

  private String getFirstInputs() {
    return bypassesChanges ? "clean', 'other" : "clean";
  }

  /** Drops some or all records, or alters their values. */
  Operation createBadChange() {
    int kind = random.nextInt(3);
    badFilter = index -> kind == 2 || (kind == 1 && index % 3 == 1);
    int factor = factors.lastEntry().getValue();
    return switch (kind) {
      case 0 -> putClean("index < 0", factor);
      case 1 -> putClean("index % 3 == 1", factor);
      default -> putClean("index > 0", 10);
    };
  }

  /** Reverts the bad change, or gives its records and all later ones a new factor. */
  Operation createFix(long badRevision) {
    if (random.nextInt(3) == 0) {
      factors.put(badRevision, factors.lastEntry().getValue() + 1);
    }
    return putClean("index > 0", factors.lastEntry().getValue());
  }

  void addCleanRevision(long revision, boolean isBad) {
    liveFilters.put(revision, isBad ? badFilter : _ -> true);
  }

  /**
   * Returns the keys whose windows no change makes partial, because each has seen a record of them.
   */
  Set<Object> listKeysWithCompleteWindows(List<RepartitionSource> sources) {
    Map<Object, Set<Long>> revisionsByKey = new HashMap<>();
    for (RepartitionSource source :
        job == Job.KEPT_WINDOW && !bypassesChanges ? sources : List.<RepartitionSource>of()) {
      source.revisionsByRow.forEach((row, revision) -> {
        Map.Entry<Long, LongPredicate> filter = liveFilters.floorEntry(revision);
        if (filter.getValue().test(row.number())) {
          revisionsByKey.computeIfAbsent(row.key(), _ -> new HashSet<>()).add(filter.getKey());
        }
      });
    }
    revisionsByKey.values().removeIf(revisions -> revisions.size() < liveFilters.size());
    return revisionsByKey.keySet();
  }

  Operation createRepartitioning() {
    return repartition(random.nextInt(partitionCounts.length));
  }

  /** With {@code correctFor}, a third of the records are late. */
  Row createRow(String key, long number) {
    return new Row(
        key,
        number,
        job == Job.BILLING
            ? CorrectionScenario.getTimeNanos(key, number)
            : TimeUnit.MINUTES.toNanos(20 * number));
  }

  /**
   * Returns by id of their records the outputs of a stage in a graph that has never had a bad
   * change.
   */
  Map<String, List<Map<String, Object>>> computeOutputs(
      int stageIndex, List<RepartitionSource> sources) {
    Map<String, List<Map<String, Object>>> outputsById = new LinkedHashMap<>();
    if (editedTotal != null) {
      sources.forEach(source ->
          outputsById.putAll(
              editedTotal.computeOutputs(source, row -> computeValue(sources, source, row))));
      return outputsById;
    }
    List<ReferenceSteps> chain = new ArrayList<>();
    // A sort changes no record.
    IntStream.rangeClosed(0, job == Job.SORT ? -1 : stageIndex)
        .forEach(index -> chain.add(createReference(putStage(index))));
    for (RepartitionSource source : sources) {
      Map<Object, Long> lastNumbers = new HashMap<>();
      source
          .idsByRow
          .keySet()
          .forEach(row -> lastNumbers.merge(row.key(), row.number(), Math::max));
      source.idsByRow.forEach((row, id) -> {
        // The final record of a key has released all others, and is still held.
        if (job == Job.SORT && lastNumbers.getOrDefault(row.key(), 0L) == row.number()) {
          return;
        }
        List<Map<String, Object>> records =
            List.of(
                Map.of(
                    "key",
                    row.key(),
                    "index",
                    row.number(),
                    "time",
                    row.timeNanos(),
                    "value",
                    computeValue(sources, source, row)));
        for (ReferenceSteps steps : chain) {
          records =
              records.stream()
                  .flatMap(record -> steps.processRecord(row.key(), record).stream())
                  .toList();
        }
        outputsById.put(id, records);
      });
    }
    return outputsById;
  }

  private long computeValue(List<RepartitionSource> sources, RepartitionSource source, Row row) {
    int factor =
        bypassesChanges && source == sources.getLast()
            ? 1
            : factors.floorEntry(source.revisionsByRow.get(row)).getValue();
    return row.number() * row.number() * factor;
  }

  private static ReferenceSteps createReference(Operation junction) {
    return new ReferenceSteps(
        JsonMapper.shared().readTree(((Operation.Put) junction).definitionJson()), _ -> "");
  }

  private Operation putClean(String filter, int factor) {
    return putFilter(
        "p.clean",
        listIngestorIds().subList(0, bypassesChanges ? 1 : partitionCounts.length),
        filter,
        factor);
  }

  private static Operation putFilter(
      String nodeId, List<String> inputs, String filter, int factor) {
    return put(
        nodeId,
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': '%s'}, {'set': {'value': 'index * index * %d'}}]"
            .formatted(String.join("', '", inputs), filter, factor));
  }

  private Operation putStage(int index) {
    return put(
        "p.stage" + index,
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s]"
            .formatted(
                index == 0 ? getFirstInputs() : hasKeyedRelay ? "relay" : "stage" + (index - 1),
                job.stages.get(index).steps().replace("IDLE", idleTimeout)));
  }

  private Operation repartition(int index) {
    partitionCounts[index] = 1 + (partitionCounts[index] + random.nextInt(3)) % 4;
    return put(
        "p.in" + index,
        "'kind': 'ingestor', 'key': 'key', 'partitions': %d, 'retention': '30d', 'schema': {'key': 'string', 'index': 'int', 'code': 'string', 'time': 'timestamp'}"
            .formatted(partitionCounts[index]));
  }
}

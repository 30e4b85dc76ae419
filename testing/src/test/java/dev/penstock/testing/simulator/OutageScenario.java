package dev.penstock.testing.simulator;

import dev.penstock.bench.reference.ReferenceSilence;
import dev.penstock.bench.reference.ReferenceSteps;
import dev.penstock.graph.Operation;
import dev.penstock.testing.simulator.RepartitionSource.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * An outage job in a {@link RepartitionRun}: a {@code silence}, and sessions with {@code
 * countDistinct}. No edit, fault or repartitioning may raise an alert before the sources stop.
 */
final class OutageScenario {
  static final int SILENCE_SINK = 3;
  static final int SESSION_SINK = 4;

  /** Longer than the load and the recovery from its faults. */
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final RandomGenerator random;
  private final boolean hasKeyedRelay;
  private final boolean hasSilence;
  private int version;

  OutageScenario(RandomGenerator random, int ingestorCount) {
    hasSilence = ingestorCount == 1;
    this.random = random;
    hasKeyedRelay = random.nextInt(3) == 0;
  }

  /**
   * Returns the event time of a key's {@code number}-th record. A session has five, one gap apart.
   */
  static long getTimeNanos(long number) {
    return TimeUnit.SECONDS.toNanos(3 * number) + number / 5;
  }

  List<Operation> createNodes() {
    List<Operation> nodes =
        new ArrayList<>(
            List.of(
                putRelay(), putSessions(), RepartitionGraph.putEmitter("sessions", SESSION_SINK)));
    if (hasSilence) {
      nodes.addAll(List.of(putSilence(), RepartitionGraph.putEmitter("silence", SILENCE_SINK)));
    }
    return nodes;
  }

  /** Returns a change that alters no result. */
  List<Operation> createEdit() {
    return List.of(
        switch (random.nextInt(3)) {
          case 0 -> putRelay();
          case 1 -> hasSilence ? putSilence() : putSessions();
          default -> putSessions();
        });
  }

  /** Returns by key what {@link #describeAlert} must give, once every key has been silent. */
  Map<Object, List<List<Object>>> computeAlerts(List<RepartitionSource> sources) {
    if (!hasSilence) {
      return Map.of();
    }
    JsonNode argument = readDefinition(putSilence()).at("/steps/1/silence");
    Map<Object, List<List<Object>>> alerts = new LinkedHashMap<>();
    groupRows(sources)
        .forEach((key, rows) ->
            alerts.put(
                key,
                ReferenceSilence.listEvents(
                        argument, Collections.nCopies(rows.size(), 0L), Long.MAX_VALUE)
                    .stream()
                    .map(event ->
                        List.<Object>of(
                            event.route().equals("silent"), rows.get(event.recordIndex()).number()))
                    .toList()));
    return alerts;
  }

  static List<Object> describeAlert(Map<String, ?> fields) {
    return List.of(fields.get("silent"), fields.get("index"));
  }

  /** Returns by key what {@link #describeSession} must give. */
  Map<Object, List<List<Object>>> computeSessions(List<RepartitionSource> sources) {
    Map<Object, List<List<Object>>> sessions = new LinkedHashMap<>();
    JsonNode definition = readDefinition(putSessions());
    groupRows(sources)
        .forEach((key, rows) -> sessions.put(key, listSessions(definition, key, rows)));
    return sessions;
  }

  private static List<List<Object>> listSessions(JsonNode definition, Object key, List<Row> rows) {
    ReferenceSteps reference = new ReferenceSteps(definition, _ -> "");
    // This row closes the last session, which the junction emits after its idle timeout.
    return Stream.concat(rows.stream(), Stream.of(new Row(key, 0, Long.MAX_VALUE / 2)))
        .flatMap(row ->
            reference
                .processRecord(key, Map.of("index", row.number(), "time", row.timeNanos()))
                .stream())
        .map(OutageScenario::describeSession)
        .toList();
  }

  static List<Object> describeSession(Map<String, ?> fields) {
    return Stream.of("windowStart", "windowEnd", "recordCount", "pairCount")
        .<Object>map(fields::get)
        .toList();
  }

  /**
   * Checks that each output is exactly the session of its key's next records. One that is not a
   * whole session must be partial, and delivered from {@code firstStepNanos} on. Returns the keys
   * with further records.
   */
  List<Object> checkSessionParts(
      List<RepartitionSource> sources, List<RunHistory.Output> outputs, long firstStepNanos) {
    JsonNode definition = readDefinition(putSessions());
    Map<Object, List<List<Object>>> sessionsByKey = computeSessions(sources);
    Map<Object, List<Row>> remainingRows = groupRows(sources);
    for (RunHistory.Output output : outputs) {
      Object key = output.fields().get("key");
      List<Object> part = describeSession(output.fields());
      List<Row> rows = remainingRows.getOrDefault(key, new ArrayList<>());
      List<Row> partRows = rows.subList(0, (int) Math.min(rows.size(), (long) part.get(2)));
      RunChecker.requireEqual(
          "The session of " + output, listSessions(definition, key, partRows), List.of(part));
      partRows.clear();
      if (!sessionsByKey.get(key).contains(part)
          && (output.fields().get("partial").equals(false)
              || output.timeNanos() < firstStepNanos)) {
        throw new AssertionError("Unexpected part of a session: " + output);
      }
    }
    remainingRows.values().removeIf(List::isEmpty);
    return List.copyOf(remainingRows.keySet());
  }

  private static Map<Object, List<Row>> groupRows(List<RepartitionSource> sources) {
    return sources.stream()
        .flatMap(source -> source.idsByRow.keySet().stream())
        .collect(
            Collectors.groupingBy(
                Row::key, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
  }

  private static JsonNode readDefinition(Operation put) {
    return JsonMapper.shared().readTree(((Operation.Put) put).definitionJson());
  }

  private Operation putRelay() {
    return RepartitionGraph.put(
        "p.between",
        "'kind': 'relay', 'inputs': ['unique'], 'description': '%d'%s"
            .formatted(
                ++version,
                hasKeyedRelay ? ", 'key': 'key', 'partitions': " + random.nextInt(1, 5) : ""));
  }

  private Operation putSilence() {
    return RepartitionGraph.put(
        "p.silence",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': 'index + %d > 0'}, {'silence': {'after': '%ds'}}]"
            .formatted(
                hasKeyedRelay ? "unique" : "between",
                ++version,
                TIMEOUT.toSeconds() + random.nextInt(2)));
  }

  private Operation putSessions() {
    return RepartitionGraph.put(
        "p.sessions",
        """
        'kind': 'junction', 'inputs': ['between'], 'steps': [{'filter': 'index + %d > 0'}, {'window': {'time': 'time', 'gap': '3s',
        'idleTimeout': '%ds', 'aggregates': {'pairCount': {'countDistinct': 'index / 2'}}}}]\
        """
            .formatted(++version, TIMEOUT.toSeconds()));
  }
}

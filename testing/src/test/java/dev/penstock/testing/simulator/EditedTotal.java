package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.RepartitionGraph.put;

import dev.penstock.graph.Operation;
import dev.penstock.testing.simulator.RepartitionSource.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The junctions of a {@link ReplayGraph} that price rows and sum them, with or without a sort or a
 * window before that, and the correct edits of those junctions. It computes their outputs.
 */
final class EditedTotal {
  /** The records of a key in one window. */
  private static final int WINDOW_ROW_COUNT = 6;

  private static final int NO_FAILURES = -1;

  /** What precedes the price. */
  enum Holder {
    NONE(""),
    SORT("{'sort': {'time': 'time', 'lateness': '2h', 'idleTimeout': '7d'}}"),
    WINDOW(
        "{'window': {'time': 'time', 'size': '2h', 'idleTimeout': '7d', 'onChange': 'keep', 'aggregates': {'value': {'sum': 'value'}}}}");

    final String step;

    Holder(String step) {
      this.step = step;
    }
  }

  /**
   * The steps from one revision on.
   *
   * @param failingRemainder a step behind the state fails if the index has it modulo 5
   * @param nameIndex selects the name of the total, which starts again with each
   */
  private record Version(int price, int failingRemainder, int nameIndex, boolean hasCount) {}

  private final RandomGenerator random;
  private final Holder holder;
  private final boolean hasOneJunction;
  private final TreeMap<Long, Version> versions = new TreeMap<>();
  private Version latest = new Version(1, NO_FAILURES, 0, false);

  EditedTotal(RandomGenerator random, Holder holder) {
    this.random = random;
    this.holder = holder;
    hasOneJunction = random.nextBoolean();
    versions.put(0L, latest);
  }

  /** Returns the latest version of the junctions, of which the last is {@code p.stage0}. */
  List<Operation> createNodes(String inputs) {
    List<String> parts = new ArrayList<>();
    if (holder != Holder.NONE) {
      parts.add(holder.step);
    }
    parts.add("{'set': {'value': 'value * %d'}}".formatted(latest.price));
    parts.add(
        "{'state': {'total%d': {'initial': '0', 'update': 'state.total%1$d + value'}%s}}, {'set': {'total': 'state.total%1$d', 'share': '1 / (index %% 5 - (%d))'}}"
            .formatted(
                latest.nameIndex,
                latest.hasCount ? ", 'count': {'initial': '0', 'update': 'state.count + 1'}" : "",
                latest.failingRemainder));
    List<String> junctions = hasOneJunction ? List.of(String.join(", ", parts)) : parts;
    return IntStream.range(0, junctions.size())
        .mapToObj(index ->
            put(
                index == junctions.size() - 1 ? "p.stage0" : "p.part" + index,
                "'kind': 'junction', 'resetState': true, 'inputs': ['%s'], 'steps': [%s]"
                    .formatted(index == 0 ? inputs : "part" + (index - 1), junctions.get(index))))
        .toList();
  }

  /**
   * Selects the next version. An edit of the state would drain a sort.
   *
   * @param mayFail whether a step may fail on some rows
   */
  void editSteps(boolean mayFail) {
    boolean editsState = holder == Holder.NONE;
    latest =
        new Version(
            latest.price % 5 + 1 + random.nextInt(2),
            mayFail && random.nextBoolean() ? random.nextInt(5) : NO_FAILURES,
            latest.nameIndex + (editsState && random.nextInt(5) == 0 ? 1 : 0),
            editsState && random.nextBoolean());
  }

  /** Selects a version that only renames the total. Returns false if that would drain a sort. */
  boolean renameTotal() {
    if (holder == Holder.NONE) {
      latest =
          new Version(latest.price, latest.failingRemainder, latest.nameIndex + 1, latest.hasCount);
    }
    return holder == Holder.NONE;
  }

  /** Call it with the revision that has applied the latest version. */
  void addRevision(long revision) {
    versions.put(revision, latest);
  }

  /** Returns the outputs by the id of a record. {@code values} gives a record's correct value. */
  Map<String, List<Map<String, Object>>> computeOutputs(
      RepartitionSource source, ToLongFunction<Row> values) {
    Map<String, List<Map<String, Object>>> outputsById = new LinkedHashMap<>();
    Map<List<Object>, Long> totals = new HashMap<>();
    for (List<Row> rows :
        source.idsByRow.keySet().stream()
            .sorted(Comparator.comparingLong(Row::number))
            .collect(Collectors.groupingBy(Row::key))
            .values()) {
      for (int start = 0, end; start < rows.size(); start = end) {
        Row first = rows.get(start);
        end = start + 1;
        while (holder == Holder.WINDOW
            && end < rows.size()
            && rows.get(end).number() / WINDOW_ROW_COUNT == first.number() / WINDOW_ROW_COUNT) {
          end++;
        }
        if (holder != Holder.NONE && end == rows.size()) {
          break;
        }
        // A window passes the steps of the record that closes it.
        Row decisive = holder == Holder.WINDOW ? rows.get(end) : first;
        Version version = versions.floorEntry(source.revisionsByRow.get(decisive)).getValue();
        if (first.number() % 5 != version.failingRemainder) {
          long value = rows.subList(start, end).stream().mapToLong(values).sum() * version.price;
          long total = totals.merge(List.of(first.key(), version.nameIndex), value, Long::sum);
          outputsById.put(source.idsByRow.get(first), List.of(createOutput(first, total)));
        }
      }
    }
    return outputsById;
  }

  private static Map<String, Object> createOutput(Row first, long total) {
    long startNanos = first.timeNanos() - first.timeNanos() % TimeUnit.HOURS.toNanos(2);
    return Map.of(
        "key", first.key(), "index", first.number(), "windowStart", startNanos, "total", total);
  }
}

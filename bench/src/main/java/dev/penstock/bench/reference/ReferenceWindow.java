package dev.penstock.bench.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The {@code window} step, without lateness, so that a key has one open window. Event times may
 * decrease only with {@code correctFor}. It does not model the idle timeout.
 */
final class ReferenceWindow {
  private record Aggregate(int slot, String function, Expression value) {}

  private record OpenWindow(
      long startNanos, @Nullable Object[] firstRow, List<List<Object>> values, boolean isPartial) {}

  /** What remains of an open window after a split. */
  private record SplitWindow(long startNanos) {}

  /** The table key of a window that has been emitted with {@code correctFor}. */
  private record WindowId(Object key, long startNanos) {}

  /** The table key of the greatest event time of a key. */
  private record WatermarkId(Object key) {}

  private record EmittedWindow(OpenWindow window, long version) {}

  private static final Map<String, BinaryOperator<Object>> REDUCERS =
      Map.of(
          "sum",
          Operators::addValues,
          "mean",
          Operators::addValues,
          "min",
          BinaryOperator.minBy(Operators::compareValues),
          "max",
          BinaryOperator.maxBy(Operators::compareValues),
          "first",
          (first, _) -> first,
          "last",
          (_, last) -> last);

  private final Map<Object, Object> windowsByKey;
  private final boolean isSession;
  private final long sizeNanos;
  private final long correctionNanos;
  private final int versionSlot;
  private final int lateSlot;
  private final int timeSlot;
  private final int[] metadataSlots;
  private final List<Aggregate> aggregates = new ArrayList<>();

  ReferenceWindow(
      JsonNode argument, ToIntFunction<String> slots, Map<Object, Object> windowsByKey) {
    if (argument.has("lateness")) {
      throw new IllegalArgumentException("Unsupported by the reference evaluator: window.lateness");
    }
    this.windowsByKey = windowsByKey;
    isSession = argument.has("gap");
    sizeNanos =
        Durations.parseDuration(argument.path(isSession ? "gap" : "size").asString()).toNanos();
    correctionNanos = Durations.parseDuration(argument.path("correctFor").asString("0s")).toNanos();
    versionSlot = correctionNanos == 0 ? -1 : slots.applyAsInt("version");
    lateSlot =
        correctionNanos == 0 ? -1 : slots.applyAsInt(ReferenceJunction.STATE_PREFIX + "_late");
    timeSlot = slots.applyAsInt(argument.path("time").asString());
    metadataSlots = Stream.of("windowStart", "windowEnd", "partial").mapToInt(slots).toArray();
    // Its values are the event times.
    aggregates.add(new Aggregate(slots.applyAsInt("recordCount"), "count", row -> row[timeSlot]));
    for (Map.Entry<String, JsonNode> entry : argument.path("aggregates").properties()) {
      String function = entry.getValue().propertyNames().iterator().next();
      Expression value =
          ExpressionParser.compileExpression(entry.getValue().path(function).asString(), slots);
      aggregates.add(new Aggregate(slots.applyAsInt(entry.getKey()), function, value));
    }
  }

  /**
   * Adds {@code row} to its key's window, and returns the window that it closes or corrects, if
   * any.
   */
  @Nullable Object @Nullable [] addRow(@Nullable Object[] row, Object key) {
    if (!(row[timeSlot] instanceof Long timeNanos)) {
      throw new Expression.Failure();
    }
    List<?> values = aggregates.stream().map(aggregate -> aggregate.value.evaluate(row)).toList();
    Object previous = windowsByKey.get(key);
    OpenWindow window = previous instanceof OpenWindow open ? open : null;
    long startNanos = timeNanos - Math.floorMod(timeNanos, sizeNanos);
    if (isSession) {
      startNanos =
          window != null && timeNanos <= getEndNanos(window) ? window.startNanos : timeNanos;
    }
    if (correctionNanos != 0) {
      long watermarkNanos =
          (Long)
              windowsByKey.merge(
                  new WatermarkId(key), timeNanos, BinaryOperator.maxBy(Operators::compareValues));
      if (startNanos + sizeNanos <= watermarkNanos) {
        return correctWindow(
            new WindowId(key, startNanos),
            row,
            values,
            startNanos + sizeNanos <= watermarkNanos - correctionNanos);
      }
    }
    @Nullable Object[] closed = null;
    if (window == null || window.startNanos != startNanos) {
      if (window != null) {
        closed = emitWindow(key, window, row.length, window.isPartial);
      }
      window =
          createWindow(
              startNanos,
              row,
              previous instanceof SplitWindow split && split.startNanos == startNanos);
      windowsByKey.put(key, window);
    }
    addValues(window, values);
    return closed;
  }

  boolean isLate(@Nullable Object[] output) {
    return lateSlot >= 0 && output[lateSlot] != null;
  }

  private @Nullable Object[] correctWindow(
      WindowId id, @Nullable Object[] row, List<?> values, boolean isLate) {
    OpenWindow window =
        !isLate && windowsByKey.get(id) instanceof EmittedWindow emitted
            ? emitted.window
            : createWindow(id.startNanos, row, false);
    addValues(window, values);
    if (!isLate) {
      return emitWindow(id.key, window, row.length, window.isPartial);
    }
    @Nullable Object[] output = buildOutput(window, row.length, true);
    output[versionSlot] = 0L;
    output[lateSlot] = true;
    return output;
  }

  private @Nullable Object[] emitWindow(
      Object key, OpenWindow window, int slotCount, boolean isPartial) {
    @Nullable Object[] output = buildOutput(window, slotCount, isPartial);
    if (correctionNanos != 0) {
      WindowId id = new WindowId(key, window.startNanos);
      long version =
          windowsByKey.get(id) instanceof EmittedWindow emitted ? emitted.version + 1 : 1;
      windowsByKey.put(id, new EmittedWindow(window, version));
      output[versionSlot] = version;
      output[lateSlot] = null;
    }
    return output;
  }

  private long getEndNanos(OpenWindow window) {
    return sizeNanos + (isSession ? (Long) window.values.getFirst().getLast() : window.startNanos);
  }

  private OpenWindow createWindow(long startNanos, @Nullable Object[] firstRow, boolean isPartial) {
    return new OpenWindow(
        startNanos,
        firstRow,
        Stream.<List<Object>>generate(ArrayList::new).limit(aggregates.size()).toList(),
        isPartial);
  }

  private static void addValues(OpenWindow window, List<?> values) {
    for (int i = 0; i < values.size(); i++) {
      Object value = values.get(i);
      if (value != null) {
        window.values.get(i).add(value);
      }
    }
  }

  /** Ends the open window of {@code key}, and returns its part, if there is one. */
  @Nullable Object @Nullable [] splitWindow(Object key, int slotCount) {
    if (!(windowsByKey.get(key) instanceof OpenWindow window)) {
      return null;
    }
    windowsByKey.put(key, new SplitWindow(window.startNanos));
    return buildOutput(window, slotCount, true);
  }

  private @Nullable Object[] buildOutput(OpenWindow window, int slotCount, boolean isPartial) {
    @Nullable Object[] row = Arrays.copyOf(window.firstRow, slotCount);
    row[metadataSlots[0]] = window.startNanos;
    row[metadataSlots[1]] = getEndNanos(window);
    row[metadataSlots[2]] = isPartial;
    for (int i = 0; i < aggregates.size(); i++) {
      row[aggregates.get(i).slot] = reduceValues(aggregates.get(i).function, window.values.get(i));
    }
    return row;
  }

  private static @Nullable Object reduceValues(String function, List<Object> values) {
    if (function.equals("count")) {
      return (long) values.size();
    }
    if (function.equals("countDistinct")) {
      return values.stream().distinct().count();
    }
    Object result =
        values.stream()
            .reduce(Objects.requireNonNull(REDUCERS.get(function), function))
            .orElse(null);
    if (function.equals("mean") && result instanceof Number sum) {
      return sum.doubleValue() / values.size();
    }
    return result;
  }
}

package dev.penstock.bench.reference;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The {@code resample} step, for an int counter. It keeps the reads and outputs of a key for ever,
 * and computes an interval as the difference of two cumulative totals.
 */
final class ReferenceResample {
  private record Output(long value, long version, long deliveredValue) {}

  private record History(NavigableMap<Long, Long> valuesByTime, Map<Long, Output> outputsByStart) {}

  private final Map<Object, Object> historiesByKey;
  private final long intervalNanos;
  private final long correctionNanos;
  private final long rollover;
  private final int timeSlot;
  private final int counterSlot;
  private final int[] outputSlots;

  ReferenceResample(
      JsonNode argument, ToIntFunction<String> slots, Map<Object, Object> historiesByKey) {
    this.historiesByKey = historiesByKey;
    intervalNanos = Durations.parseDuration(argument.path("every").asString()).toNanos();
    correctionNanos = Durations.parseDuration(argument.path("correctFor").asString("0s")).toNanos();
    rollover = argument.path("rollover").asLong(0);
    timeSlot = slots.applyAsInt(argument.path("time").asString());
    counterSlot = slots.applyAsInt(argument.path("counter").asString());
    outputSlots =
        Stream.of(
                "intervalStart",
                "intervalEnd",
                argument.path("as").asString(),
                "estimated",
                "version",
                "change")
            .mapToInt(slots)
            .toArray();
  }

  /** Returns the outputs of {@code row}. */
  List<@Nullable Object[]> addRow(@Nullable Object[] row, Object key) {
    if (!(row[timeSlot] instanceof Long time && row[counterSlot] instanceof Long value)
        || (rollover != 0 && (value < 0 || value >= rollover))) {
      throw new Expression.Failure();
    }
    History history =
        (History)
            historiesByKey.computeIfAbsent(key, _ -> new History(new TreeMap<>(), new HashMap<>()));
    NavigableMap<Long, Long> reads = history.valuesByTime;
    Long replaced = reads.get(time);
    boolean isRepeated = value.equals(replaced);
    if ((!reads.isEmpty() && time < reads.lastKey() - correctionNanos)
        || (replaced != null && !isRepeated && correctionNanos == 0)) {
      throw new Expression.Failure();
    }
    if (isRepeated) {
      return List.of();
    }
    long fromTime = Objects.requireNonNullElse(reads.lowerKey(time), time);
    long toTime = Objects.requireNonNullElse(reads.higherKey(time), time);
    boolean isInner =
        fromTime < time && time < toTime && fromTime / intervalNanos == toTime / intervalNanos;
    reads.put(time, value);
    List<@Nullable Object[]> outputs = new ArrayList<>();
    for (long start = fromTime - fromTime % intervalNanos; start < toTime; start += intervalNanos) {
      if (start >= reads.firstKey() && start + intervalNanos <= reads.lastKey()) {
        Output former = history.outputsByStart.getOrDefault(start, new Output(0, 0, 0));
        if (!isInner || computeValue(reads, start) != former.value) {
          outputs.add(emitInterval(history, start, former, row));
        }
      }
    }
    return outputs;
  }

  /** Passes {@code output} to {@code laterSteps}, which returns whether no step has failed. */
  void deliverOutput(@Nullable Object[] output, Object key, BooleanSupplier laterSteps) {
    Long start = (Long) output[outputSlots[0]];
    if (laterSteps.getAsBoolean()) {
      ((History) Objects.requireNonNull(historiesByKey.get(key)))
          .outputsByStart.computeIfPresent(
              start, (_, latest) -> new Output(latest.value, latest.version, latest.value));
    }
  }

  private long subtractValues(long later, long earlier) {
    return rollover == 0 ? later - earlier : Math.floorMod(later - earlier, rollover);
  }

  private @Nullable Object[] emitInterval(
      History history, long start, Output former, @Nullable Object[] row) {
    long end = start + intervalNanos;
    NavigableMap<Long, Long> reads = history.valuesByTime;
    long value = computeValue(reads, start);
    history.outputsByStart.put(start, new Output(value, former.version + 1, former.deliveredValue));
    List<Object> fields =
        List.of(
            start,
            end,
            value,
            !reads.containsKey(start) || !reads.containsKey(end),
            former.version + 1,
            value - former.deliveredValue);
    @Nullable Object[] output = row.clone();
    for (int i = 0; i < outputSlots.length; i++) {
      output[outputSlots[i]] = fields.get(i);
    }
    return output;
  }

  private long computeValue(NavigableMap<Long, Long> reads, long start) {
    NavigableMap<Long, Long> tail = reads.tailMap(reads.floorKey(start), true);
    return computeTotal(tail, start + intervalNanos) - computeTotal(tail, start);
  }

  /** Returns the increase from the first of {@code reads} until {@code time}, rounded down. */
  private long computeTotal(NavigableMap<Long, Long> reads, long time) {
    long total = 0;
    for (long fromTime = reads.firstKey(); fromTime < time; ) {
      Map.Entry<Long, Long> next = Objects.requireNonNull(reads.higherEntry(fromTime));
      long fromValue = Objects.requireNonNull(reads.get(fromTime));
      total +=
          BigDecimal.valueOf(subtractValues(next.getValue(), fromValue))
              .multiply(BigDecimal.valueOf(Math.min(time, next.getKey()) - fromTime))
              .divide(BigDecimal.valueOf(next.getKey() - fromTime), 0, RoundingMode.FLOOR)
              .longValueExact();
      fromTime = next.getKey();
    }
    return total;
  }
}

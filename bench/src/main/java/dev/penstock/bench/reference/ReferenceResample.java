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
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The {@code resample} step, for an int counter. It keeps the reads and outputs of a key for ever,
 * and computes an interval as the difference of two cumulative totals.
 */
final class ReferenceResample {
  /** {@code increase} is relative to the previous read. */
  private record Read(long value, long increase) {}

  private record Output(long value, long version) {}

  private record History(NavigableMap<Long, Read> readsByTime, Map<Long, Output> outputsByStart) {}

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

  /** Returns the outputs of {@code row}, and adds the inverse of its effect to {@code undoLog}. */
  List<@Nullable Object[]> addRow(@Nullable Object[] row, Object key, List<Runnable> undoLog) {
    if (!(row[timeSlot] instanceof Long time && row[counterSlot] instanceof Long value)
        || (rollover != 0 && (value < 0 || value >= rollover))) {
      throw new Expression.Failure();
    }
    History history =
        (History)
            historiesByKey.computeIfAbsent(key, _ -> new History(new TreeMap<>(), new HashMap<>()));
    NavigableMap<Long, Read> reads = history.readsByTime;
    Read replaced = reads.get(time);
    boolean isRepeated = replaced != null && replaced.value == value;
    if ((!reads.isEmpty() && time < reads.lastKey() - correctionNanos)
        || (replaced != null && !isRepeated && correctionNanos == 0)) {
      throw new Expression.Failure();
    }
    if (isRepeated || isInner(reads, time)) {
      return List.of();
    }
    long fromTime = Objects.requireNonNullElse(reads.lowerKey(time), time);
    long toTime = Objects.requireNonNullElse(reads.higherKey(time), time);
    Map<Long, Read> formerReads = new HashMap<>(reads.tailMap(fromTime, true));
    undoLog.add(() -> {
      reads.remove(time);
      reads.putAll(formerReads);
    });
    putRead(reads, time, value);
    List<@Nullable Object[]> outputs = new ArrayList<>();
    for (long start = fromTime - fromTime % intervalNanos; start < toTime; start += intervalNanos) {
      if (start >= reads.firstKey() && start + intervalNanos <= reads.lastKey()) {
        outputs.add(emitInterval(history, start, row, undoLog));
      }
    }
    removeIfInner(reads, fromTime);
    removeIfInner(reads, toTime);
    return outputs;
  }

  private void putRead(NavigableMap<Long, Read> reads, long time, long value) {
    Map.Entry<Long, Read> previous = reads.lowerEntry(time);
    Map.Entry<Long, Read> next = reads.higherEntry(time);
    long increase =
        previous == null
            ? 0
            : subtractValues(value, previous.getValue().value) + getRolledOverIncrease(reads, time);
    if (next != null) {
      long nextValue = next.getValue().value;
      reads.put(
          next.getKey(),
          new Read(
              nextValue,
              subtractValues(nextValue, value) + getRolledOverIncrease(reads, next.getKey())));
    }
    reads.put(time, new Read(value, increase));
  }

  /** Returns the part of the increase at {@code time} that only removed inner reads have shown. */
  private long getRolledOverIncrease(NavigableMap<Long, Read> reads, long time) {
    Read read = reads.get(time);
    Map.Entry<Long, Read> previous = reads.lowerEntry(time);
    return read == null || previous == null
        ? 0
        : read.increase - subtractValues(read.value, previous.getValue().value);
  }

  private long subtractValues(long later, long earlier) {
    return rollover == 0 ? later - earlier : Math.floorMod(later - earlier, rollover);
  }

  private boolean isInner(NavigableMap<Long, Read> reads, long time) {
    Long before = reads.lowerKey(time);
    Long after = reads.higherKey(time);
    return before != null && after != null && before / intervalNanos == after / intervalNanos;
  }

  private void removeIfInner(NavigableMap<Long, Read> reads, long time) {
    if (isInner(reads, time)) {
      long increase = Objects.requireNonNull(reads.remove(time)).increase;
      reads.computeIfPresent(
          reads.higherKey(time), (_, next) -> new Read(next.value, next.increase + increase));
    }
  }

  private @Nullable Object[] emitInterval(
      History history, long start, @Nullable Object[] row, List<Runnable> undoLog) {
    long end = start + intervalNanos;
    NavigableMap<Long, Read> reads =
        history.readsByTime.tailMap(history.readsByTime.floorKey(start), true);
    long value = computeTotal(reads, end) - computeTotal(reads, start);
    Output former = history.outputsByStart.getOrDefault(start, new Output(0, 0));
    history.outputsByStart.put(start, new Output(value, former.version + 1));
    undoLog.add(() -> history.outputsByStart.put(start, former));
    List<Object> fields =
        List.of(
            start,
            end,
            value,
            !reads.containsKey(start) || !reads.containsKey(end),
            former.version + 1,
            value - former.value);
    @Nullable Object[] output = row.clone();
    for (int i = 0; i < outputSlots.length; i++) {
      output[outputSlots[i]] = fields.get(i);
    }
    return output;
  }

  /** Returns the increase from the first of {@code reads} until {@code time}, rounded down. */
  private static long computeTotal(NavigableMap<Long, Read> reads, long time) {
    long total = 0;
    for (long fromTime = reads.firstKey(); fromTime < time; ) {
      Map.Entry<Long, Read> next = Objects.requireNonNull(reads.higherEntry(fromTime));
      total +=
          BigDecimal.valueOf(next.getValue().increase)
              .multiply(BigDecimal.valueOf(Math.min(time, next.getKey()) - fromTime))
              .divide(BigDecimal.valueOf(next.getKey() - fromTime), 0, RoundingMode.FLOOR)
              .longValueExact();
      fromTime = next.getKey();
    }
    return total;
  }
}

package dev.penstock.operator.step;

import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far each partition has advanced one key's event time. A key has this only while its watermark
 * cannot simply follow its records: in a sort, if several ingestors can supply it, or if its times
 * are in the future.
 */
final class KeyProgress {
  /** One partition's records of the key. */
  static final class Source {
    /** Negated for the progress that all inputs of that partition's window or sort have made. */
    final long partitionId;

    /**
     * Whether the records come through a keyed relay, so the junction does not read the partition.
     */
    final boolean isRekeyed;

    /** The greatest event time, minus the lateness. */
    long watermarkNanos;

    /** The ingest time of the latest record that was not late. */
    long lastNanos;

    /** The ingest time at which {@link #watermarkNanos} last increased. */
    long advancedNanos;

    Source(long partitionId, boolean isRekeyed, long watermarkNanos, long lastNanos) {
      this.isRekeyed = isRekeyed;
      this.partitionId = partitionId;
      this.watermarkNanos = watermarkNanos;
      this.lastNanos = lastNanos;
      advancedNanos = lastNanos;
    }

    /**
     * Returns when {@code idleNanos} starts. Records renew the wait without a later event time, but
     * not once that has stood still for half of the timeout.
     */
    long getActiveNanos(long idleNanos) {
      return lastNanos - advancedNanos > idleNanos / 2 ? advancedNanos : lastNanos;
    }
  }

  final List<Source> sources = new ArrayList<>(2);

  /**
   * The ingest time of the key's first record, or 0 if that is unknown. Behind a keyed relay, that
   * of the first since it was idle.
   */
  long firstNanos;

  KeyProgress(long firstNanos) {
    this.firstNanos = firstNanos;
  }

  static KeyProgress readProgress(ByteReader input) {
    KeyProgress progress = new KeyProgress(input.readLong());
    progress.readSources(input, false);
    return progress;
  }

  /** Writes all but the re-keyed sources. */
  void writeProgress(ByteWriter output) {
    output.writeLong(firstNanos);
    writeSources(output, false);
  }

  void readSources(ByteReader input, boolean isRekeyed) {
    for (int count = input.readLength(); count > 0; count--) {
      sources.add(new Source(input.readLong(), isRekeyed, input.readLong(), input.readLong()));
    }
  }

  void writeSources(ByteWriter output, boolean isRekeyed) {
    output.writeVarint(countSources(isRekeyed));
    for (Source source : sources) {
      if (source.isRekeyed == isRekeyed) {
        output.writeLong(source.partitionId);
        output.writeLong(source.watermarkNanos);
        output.writeLong(source.lastNanos);
      }
    }
  }

  boolean hasStalledSource() {
    return sources.stream().anyMatch(source -> source.advancedNanos != source.lastNanos);
  }

  /** Call it after {@link #readSources}. */
  void readAdvanceTimes(ByteReader input) {
    sources.forEach(source -> source.advancedNanos = source.lastNanos - input.readVarint());
  }

  /** Writes {@link Source#advancedNanos} in the order in which the sources are read. */
  void writeAdvanceTimes(ByteWriter output) {
    sources.stream()
        .sorted(Comparator.comparing(source -> source.isRekeyed))
        .forEach(source -> output.writeVarint(source.lastNanos - source.advancedNanos));
  }

  int countSources(boolean isRekeyed) {
    int count = 0;
    for (Source source : sources) {
      count += source.isRekeyed == isRekeyed ? 1 : 0;
    }
    return count;
  }

  void advanceSource(long partitionId, boolean isRekeyed, long watermarkNanos, long nowNanos) {
    Source source = findSource(partitionId, isRekeyed);
    if (source == null) {
      sources.add(new Source(partitionId, isRekeyed, watermarkNanos, nowNanos));
    } else {
      // The step upstream decides what is progress of its own lagging inputs.
      if (watermarkNanos > source.watermarkNanos || partitionId < 0) {
        source.advancedNanos = Math.max(source.advancedNanos, nowNanos);
      }
      source.watermarkNanos = Math.max(source.watermarkNanos, watermarkNanos);
      source.lastNanos = Math.max(source.lastNanos, nowNanos);
    }
  }

  /**
   * Notes that an input of the window or sort that feeds {@code partitionId} is behind its latest
   * row, and last sent the key at {@code lastNanos}. That input has reached the earlier rows.
   */
  void addLaggingInput(long partitionId, boolean isRekeyed, long lastNanos) {
    Source source = findSource(partitionId, isRekeyed);
    boolean startsLag = findSource(-partitionId, isRekeyed) == null;
    advanceSource(
        -partitionId,
        isRekeyed,
        startsLag && source != null ? source.watermarkNanos : Long.MIN_VALUE,
        lastNanos);
  }

  /** Notes that all those inputs have reached the latest row of {@code partitionId}. */
  void advanceLaggingInput(
      long partitionId, boolean isRekeyed, long watermarkNanos, long nowNanos) {
    Source lagging = findSource(-partitionId, isRekeyed);
    if (lagging != null) {
      advanceSource(-partitionId, isRekeyed, watermarkNanos, nowNanos);
      Source source = findSource(partitionId, isRekeyed);
      if (source == null || lagging.watermarkNanos >= source.watermarkNanos) {
        sources.remove(lagging);
      }
    }
  }

  @Nullable Source findSource(long partitionId, boolean isRekeyed) {
    for (Source source : sources) {
      if (source.partitionId == partitionId && source.isRekeyed == isRekeyed) {
        return source;
      }
    }
    return null;
  }

  long getMaxWatermarkNanos() {
    long maxNanos = Long.MIN_VALUE;
    for (Source source : sources) {
      maxNanos = Math.max(maxNanos, source.watermarkNanos);
    }
    return maxNanos;
  }
}

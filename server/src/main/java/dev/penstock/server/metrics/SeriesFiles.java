package dev.penstock.server.metrics;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The history at one resolution. Each step is an immutable file with one {@link MetricTable}, and
 * late samples add another. Files are not synced: one that a crash has damaged is deleted at the
 * next start. Used by one thread.
 */
final class SeriesFiles {
  private static final Pattern FILE_NAME =
      Pattern.compile("v1-(\\d{1,18})-(\\d{1,18})-(\\d{1,9})-(\\d{1,9})-(\\d{1,10})");

  private record StepFile(
      long epochSeconds,
      long sequence,
      int intervalMask,
      int sampleCount,
      long checksum,
      long sizeBytes) {
    String getName() {
      return "v1-"
          + epochSeconds
          + "-"
          + sequence
          + "-"
          + intervalMask
          + "-"
          + sampleCount
          + "-"
          + checksum;
    }
  }

  private static final class OpenStep {
    final MetricTable table = new MetricTable();
    int intervalMask;
    int sampleCount;
  }

  private final Path directory;
  private final Resolution resolution;
  private final long maxBytes;
  private final NavigableMap<Long, OpenStep> openSteps = new TreeMap<>();
  private final NavigableSet<StepFile> files =
      new TreeSet<>(
          Comparator.comparingLong(StepFile::epochSeconds).thenComparingLong(StepFile::sequence));
  private long nextSequence;

  SeriesFiles(Path directory, Resolution resolution, long maxBytes) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.resolution = resolution;
    this.maxBytes = maxBytes;
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        loadFile(path);
      }
    }
  }

  /**
   * Counts a sample of the interval at {@code epochSeconds}, and returns the table for its rows.
   */
  MetricTable startSample(long epochSeconds) {
    long startSeconds = resolution.alignTime(epochSeconds);
    OpenStep step = openSteps.computeIfAbsent(startSeconds, _ -> new OpenStep());
    step.intervalMask |= 1 << (int) ((epochSeconds - startSeconds) / Resolution.FINE.stepSeconds);
    step.sampleCount++;
    return step.table;
  }

  /** Deletes what exceeds the age or size limit, and writes the steps that have ended. */
  void flushSteps(long nowSeconds) throws IOException {
    Map<Long, OpenStep> endedView = openSteps.headMap(nowSeconds - resolution.stepSeconds, true);
    Map<Long, OpenStep> endedSteps = new TreeMap<>(endedView);
    endedView.clear();
    long sizeBytes = files.stream().mapToLong(StepFile::sizeBytes).sum();
    long oldestSeconds = resolution.alignTime(nowSeconds - resolution.retentionSeconds);
    while (!files.isEmpty()
        && (sizeBytes > maxBytes || files.first().epochSeconds() < oldestSeconds)) {
      StepFile oldest = files.removeFirst();
      sizeBytes -= oldest.sizeBytes();
      Files.deleteIfExists(directory.resolve(oldest.getName()));
    }
    for (Map.Entry<Long, OpenStep> entry : endedSteps.entrySet()) {
      OpenStep step = entry.getValue();
      byte[] rows = step.table.encodeRows();
      StepFile file =
          new StepFile(
              entry.getKey(),
              nextSequence++,
              step.intervalMask,
              step.sampleCount,
              computeChecksum(rows),
              rows.length);
      Files.write(directory.resolve(file.getName()), rows);
      files.add(file);
    }
  }

  List<SeriesPoint> readPoints(long seriesKey, long fromSeconds) throws IOException {
    Map<Long, SeriesPoint> points = new TreeMap<>();
    for (StepFile file : files) {
      long time = file.epochSeconds();
      if (time >= fromSeconds) {
        points.merge(
            time,
            SeriesPoint.of(time, file.intervalMask(), file.sampleCount(), readRow(file, seriesKey)),
            SeriesPoint::mergePoint);
      }
    }
    openSteps
        .tailMap(fromSeconds)
        .forEach((time, step) ->
            points.merge(
                time,
                SeriesPoint.of(
                    time, step.intervalMask, step.sampleCount, step.table.getRow(seriesKey)),
                SeriesPoint::mergePoint));
    return new ArrayList<>(points.values());
  }

  /** Finds a row by binary search. An idle node has none, and gets zeros. */
  private float[] readRow(StepFile file, long seriesKey) throws IOException {
    try (RandomAccessFile input =
        new RandomAccessFile(directory.resolve(file.getName()).toFile(), "r")) {
      byte[] bytes = new byte[MetricTable.ROW_BYTES];
      long low = 0;
      long high = file.sizeBytes() / bytes.length;
      while (low < high) {
        long middle = (low + high) >>> 1;
        input.seek(middle * bytes.length);
        input.readFully(bytes);
        ByteBuffer row = ByteBuffer.wrap(bytes);
        long key = row.getLong();
        if (key == seriesKey) {
          return MetricTable.readValues(row);
        } else if (key < seriesKey) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
    }
    return new float[Metric.COUNT];
  }

  private void loadFile(Path path) throws IOException {
    Matcher name = FILE_NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      return;
    }
    byte[] rows = Files.readAllBytes(path);
    StepFile file =
        new StepFile(
            Long.parseLong(name.group(1)),
            Long.parseLong(name.group(2)),
            Integer.parseInt(name.group(3)),
            Integer.parseInt(name.group(4)),
            Long.parseLong(name.group(5)),
            rows.length);
    if (file.checksum() == computeChecksum(rows)) {
      files.add(file);
      nextSequence = Math.max(nextSequence, file.sequence() + 1);
    } else {
      Files.delete(path);
    }
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}

package dev.penstock.server.metrics;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A control server's copy of the metrics history. Used by one thread. */
final class MetricsStore {
  private static final long MAX_FINE_BYTES = 256L << 20;
  private static final long MAX_COARSE_BYTES = 512L << 20;

  private final SeriesFiles fine;
  private final SeriesFiles coarse;

  /** A series follows a node's id, whose node key changes with its partition count. */
  private final Cache<Long, Long> seriesKeysByNodeKey =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(10)).build();

  MetricsStore(Path directory) throws IOException {
    fine = new SeriesFiles(directory.resolve("fine"), Resolution.FINE, MAX_FINE_BYTES);
    coarse = new SeriesFiles(directory.resolve("coarse"), Resolution.COARSE, MAX_COARSE_BYTES);
  }

  void addSample(MetricsMessage.ShardSample sample) {
    for (int i = 0; i < sample.nodeKeys().length; i++) {
      seriesKeysByNodeKey.put(sample.nodeKeys()[i], sample.seriesKeys()[i]);
    }
    MetricTable fineTable = fine.startSample(sample.epochSeconds());
    MetricTable coarseTable = coarse.startSample(sample.epochSeconds());
    MetricTable.decodeRows(
        sample.rows(),
        (nodeKey, values) -> {
          Long seriesKey = seriesKeysByNodeKey.getIfPresent(nodeKey);
          if (seriesKey != null) {
            fineTable.addRow(seriesKey, values);
            coarseTable.addRow(seriesKey, values);
          }
        });
  }

  void flushSteps(long nowSeconds) throws IOException {
    try {
      fine.flushSteps(nowSeconds);
    } finally {
      coarse.flushSteps(nowSeconds);
    }
  }

  List<SeriesPoint> readPoints(MetricsMessage.SeriesQuery query) throws IOException {
    SeriesFiles files = query.stepSeconds() == Resolution.FINE.stepSeconds ? fine : coarse;
    return files.readPoints(query.seriesKey(), query.fromSeconds());
  }
}

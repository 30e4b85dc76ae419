package dev.penstock.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.NodeActivity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsStoreTest {
  private static final String NODE_ID = "p.out";
  private static final String OUTPUT_RATE = "outputRecordsPerSecond";

  @TempDir Path directory;

  @Test
  void combinesTheShardsAndDistinguishesIdleStepsFromMissingOnes() throws IOException {
    MetricsStore store = new MetricsStore(directory);
    addSample(store, 0, new NodeActivity(7, NODE_ID, 30, 30, 0, 30, 1_000_000_000, 0, 0));
    addSample(store, 0, new NodeActivity(7, null, 0, 0, 0, 0, 0, 500, 0));
    store.flushSteps(15);
    addSample(store, 0, new NodeActivity(7, NODE_ID, 10, 10, 0, 50, 5_000_000_000L, 0, 0));
    addSample(store, 20, createDeliveries(7, 0));

    assertThat(readColumn(OUTPUT_RATE, 10, store)).isEqualTo("[4.0,null,0.0]");
    assertThat(readColumn("backlogRecords", 10, store)).isEqualTo("[500.0,null,0.0]");
    assertThat(readColumn("meanLatencySeconds", 10, store)).isEqualTo("[2.0,null,null]");
    assertThat(readColumn("maxLatencySeconds", 10, store)).isEqualTo("[5.0,null,null]");
  }

  @Test
  void averagesACoarseStepOverItsSampledIntervalsAcrossANewNodeKey() throws IOException {
    MetricsStore store = new MetricsStore(directory);
    addSample(store, 0, createDeliveries(7, 100));
    addSample(store, 110, createDeliveries(8, 300));

    assertThat(readColumn(OUTPUT_RATE, 120, store)).isEqualTo("[20.0,null,null]");
  }

  @Test
  void fillsTheGapsOfOneCopyFromAnother() throws IOException {
    MetricsStore first = new MetricsStore(directory.resolve("first"));
    MetricsStore second = new MetricsStore(directory.resolve("second"));
    addSample(first, 0, createDeliveries(7, 10));
    addSample(first, 10, createDeliveries(7, 10));
    addSample(second, 10, createDeliveries(7, 10));
    addSample(second, 10, createDeliveries(7, 10));
    addSample(second, 20, createDeliveries(7, 30));

    assertThat(readColumn(OUTPUT_RATE, 10, first, second)).isEqualTo("[1.0,2.0,3.0]");
  }

  @Test
  void survivesARestartAndDropsATruncatedFile() throws IOException {
    MetricsStore store = new MetricsStore(directory);
    addSample(store, 0, createDeliveries(7, 10));
    addSample(store, 10, createDeliveries(7, 20));
    for (int i = 0; i < 100; i++) {
      addSample(store, 10, new NodeActivity(100 + i, "p.n" + i, 1, 1, 0, 0, 0, 0, 0));
    }
    store.flushSteps(25);
    try (Stream<Path> files = Files.list(directory.resolve("fine"))) {
      Files.write(files.sorted().findFirst().orElseThrow(), new byte[0]);
    }

    assertThat(readColumn(OUTPUT_RATE, 10, new MetricsStore(directory)))
        .isEqualTo("[null,2.0,null]");
  }

  @Test
  void keepsCoarseStepsForOneDay() throws IOException {
    MetricsStore store = new MetricsStore(directory);
    addSample(store, 0, createDeliveries(7, 10));
    addSample(store, 120, createDeliveries(7, 20));
    store.flushSteps(245);
    store.flushSteps(MetricsHistory.MAX_RANGE_SECONDS + 125);

    assertThat(readColumn(OUTPUT_RATE, 120, store)).isEqualTo("[null,2.0,null]");
    assertThat(directory.resolve("fine")).isEmptyDirectory();
  }

  @Test
  void deletesTheOldestStepsAboveTheSizeLimit() throws IOException {
    SeriesFiles files = new SeriesFiles(directory, Resolution.FINE, 2L * MetricTable.ROW_BYTES);
    for (int seconds = 0; seconds < 50; seconds += 10) {
      files.startSample(seconds).addRow(1, new float[Metric.COUNT]);
    }
    files.flushSteps(55);
    files.flushSteps(65);

    assertThat(files.readPoints(1, 0))
        .extracting(SeriesPoint::epochSeconds)
        .containsExactly(30L, 40L);
  }

  private static NodeActivity createDeliveries(long nodeKey, long recordCount) {
    return new NodeActivity(nodeKey, NODE_ID, recordCount, recordCount, 0, 0, 0, 0, 0);
  }

  private static void addSample(MetricsStore store, long epochSeconds, NodeActivity activity) {
    store.addSample(ShardSamples.createSample(epochSeconds, 10, List.of(activity)));
  }

  /** Returns the JSON of a column's first three steps. */
  private static String readColumn(String name, int stepSeconds, MetricsStore... stores)
      throws IOException {
    List<SeriesPoint> points = new ArrayList<>();
    for (MetricsStore store : stores) {
      points.addAll(
          store.readPoints(
              new MetricsMessage.SeriesQuery(
                  0, ShardSamples.computeSeriesKey(NODE_ID), stepSeconds, 0)));
    }
    return SeriesDocuments.renderSeries(points, 0, 2L * stepSeconds, stepSeconds)
        .path(name)
        .toString();
  }
}

package dev.penstock.server.metrics;

import dev.penstock.server.response.Documents;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of a node's history. */
final class SeriesDocuments {
  private record Column(String name, ToDoubleFunction<SeriesPoint> getValue) {}

  private static final List<Column> COLUMNS =
      List.of(
          new Column("inputRecordsPerSecond", point -> point.getMean(Metric.INPUT_RATE)),
          new Column("outputRecordsPerSecond", point -> point.getMean(Metric.OUTPUT_RATE)),
          new Column("failuresPerSecond", point -> point.getMean(Metric.FAILURE_RATE)),
          new Column("backlogRecords", point -> point.getMean(Metric.BACKLOG_RECORDS)),
          new Column("backlogAgeSeconds", point -> point.getValue(Metric.BACKLOG_AGE_SECONDS)),
          new Column(
              "meanLatencySeconds",
              point ->
                  omitZero(point.getValue(Metric.WEIGHTED_LATENCY))
                      / point.getValue(Metric.OUTPUT_RATE)),
          new Column(
              "maxLatencySeconds", point -> omitZero(point.getValue(Metric.MAX_LATENCY_SECONDS))));

  private SeriesDocuments() {}

  /**
   * Renders the steps from {@code fromSeconds} to {@code lastSeconds}. Each has the values of its
   * most complete point in {@code copies}, or nulls if it has none.
   */
  static ObjectNode renderSeries(
      List<SeriesPoint> copies, long fromSeconds, long lastSeconds, int stepSeconds) {
    Map<Long, SeriesPoint> points = new HashMap<>();
    BinaryOperator<SeriesPoint> selectBest =
        BinaryOperator.maxBy(Comparator.comparingInt(SeriesPoint::sampleCount));
    copies.forEach(point -> points.merge(point.epochSeconds(), point, selectBest));
    ObjectNode document = Documents.createObject().put("stepSeconds", stepSeconds);
    ArrayNode times = document.putArray("times");
    for (long time = fromSeconds; time <= lastSeconds; time += stepSeconds) {
      times.add(time);
      SeriesPoint point = points.get(time);
      for (Column column : COLUMNS) {
        double value = point == null ? Double.NaN : column.getValue().applyAsDouble(point);
        ArrayNode values = document.withArrayProperty(column.name());
        if (Double.isFinite(value)) {
          values.add((float) value);
        } else {
          values.addNull();
        }
      }
    }
    return document;
  }

  /** A step without deliveries has no latency. */
  private static double omitZero(double latency) {
    return latency == 0 ? Double.NaN : latency;
  }
}

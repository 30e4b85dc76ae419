package dev.penstock.testing.simulator;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.Operation;
import java.util.ArrayList;
import java.util.List;

/**
 * One revision of the graph of a {@link RekeyRun}. Readings are re-keyed by feeder, and then
 * delivered, counted and summed in windows. The counted ones are re-keyed by meter again.
 *
 * @param inputVersion the field {@code before}, which is set upstream of the relay
 * @param outputVersion the field {@code after}, which is set downstream of it
 * @param holder with one, the windows read it through a relay of their own
 */
record RekeyGraph(
    int ingestorCount,
    int feederCount,
    int meterCount,
    long inputVersion,
    long outputVersion,
    RekeyHolder holder) {
  static final String INGESTOR_ID = "grid.meters";
  static final String RELAY_ID = "grid.byFeeder";
  static final int RECORD_SINK = 1;
  static final int COUNT_SINK = 2;
  static final int WINDOW_SINK = 3;
  static final int WINDOW_SECONDS = 4;
  static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.INT, false),
          new Field("feeder", FieldType.STRING, true),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("mask", FieldType.INT, false));

  List<Operation> listOperations() {
    List<Operation> operations =
        new ArrayList<>(
            List.of(
                createPut(
                    "meters",
                    "'kind': 'ingestor', 'key': 'meter', 'partitions': %d, 'schema':"
                        + " {'meter': 'int', 'feeder': 'string?', 'time': 'timestamp', 'mask': 'int'}",
                    ingestorCount),
                createJunction("enrich", "meters", "{'set': {'before': '" + inputVersion + "'}}"),
                createRelay("byFeeder", "enrich", "feeder", feederCount),
                createJunction("label", "byFeeder", "{'set': {'after': '" + outputVersion + "'}}"),
                createEmitter("label", RECORD_SINK),
                createJunction(
                    "count",
                    "label",
                    "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}"),
                createRelay("byMeter", "count", "meter", meterCount),
                createEmitter("byMeter", COUNT_SINK),
                createJunction(
                    "total",
                    holder == RekeyHolder.NONE ? "byFeeder" : "heldByFeeder",
                    "{'window': {'time': 'time', 'size': '%ds', 'idleTimeout': '1d', 'aggregates': {'mask': {'sum': 'mask'}}}}"
                        .formatted(WINDOW_SECONDS)),
                createEmitter("total", WINDOW_SINK)));
    if (holder != RekeyHolder.NONE) {
      operations.add(
          createJunction("hold", "enrich", "{'filter': 'feeder != null'}, " + holder.steps));
      operations.add(createRelay("heldByFeeder", "hold", "feeder", meterCount));
    }
    return operations;
  }

  private static Operation createJunction(String name, String input, String steps) {
    return createPut(name, "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s]", input, steps);
  }

  private static Operation createRelay(String name, String input, String key, int partitionCount) {
    return createPut(
        name,
        "'kind': 'relay', 'inputs': ['%s'], 'key': '%s', 'partitions': %d, 'maxBacklog': '16KiB'",
        input,
        key,
        partitionCount);
  }

  private static Operation createEmitter(String input, int sink) {
    return createPut(
        "n" + sink,
        "'kind': 'emitter', 'inputs': ['%s'], 'sink': %s",
        input,
        NodeSpec.formatSink(sink));
  }

  @FormatMethod
  private static Operation createPut(
      String name, @FormatString String properties, Object... arguments) {
    return Operation.put(
        "grid." + name, "{" + String.format(properties, arguments).replace('\'', '"') + "}");
  }
}

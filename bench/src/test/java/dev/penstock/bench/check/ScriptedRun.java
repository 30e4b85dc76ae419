package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.Delivery;
import dev.penstock.bench.history.Episode;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.Resolution;
import dev.penstock.bench.history.SinkRecorder;
import dev.penstock.bench.history.SourceRecorder;
import dev.penstock.bench.reference.AffectedFlows;
import dev.penstock.bench.reference.GraphHistory;
import dev.penstock.bench.reference.Operation;
import dev.penstock.bench.reference.Readings;
import dev.penstock.client.Receipts;
import dev.penstock.core.data.Batch;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * A correct run, computed without the reference evaluator, that tests corrupt. Sites 0 to 2 send
 * one reading every 20 ms for 10 s. At 5 s, revision 2 edits a filter that sites 0 and 1 pass
 * through, swaps that sink's format, and adds a sink. Site 2 is outside the scope and has keyed
 * state.
 */
final class ScriptedRun {
  static final long MILLISECOND = 1_000_000;
  static final long START = 1_800_000_000_000L * MILLISECOND;
  static final int COUNT = 500;
  static final int FIRST_NEW_SEQUENCE = 251;
  static final String MAIN = "http://sink/main";
  static final String ADDED = "http://sink/added";
  static final String OTHER = "http://sink/other";

  /** One record with its receipt. */
  static final class Send {
    int site;
    long sequence;
    long recordNumber;
    long revision;

    long getNanos() {
      return START + sequence * 20 * MILLISECOND;
    }
  }

  /** One delivery of one output. */
  static final class Output {
    String destination;
    String format;
    Send send;
    long latencyNanos = 5 * MILLISECOND;
    final Map<String, Object> fields = new LinkedHashMap<>();
  }

  final Readings readings = new Readings(7, List.of("a.in", "a.in2", "b.in"), 3, 1, 0, false);
  final List<Send> sends = new ArrayList<>();
  final List<Output> outputs = new ArrayList<>();
  final List<ControlHistory.Fault> faults = new ArrayList<>();
  final List<Episode> episodes = new ArrayList<>();
  final List<ControlHistory.Overload> overloads = new ArrayList<>();
  final Map<Long, Long> goodputBySecond = new LinkedHashMap<>();
  final List<ControlHistory.Change> otherChanges = new ArrayList<>();
  final List<AffectedFlows.Flow> scope = new ArrayList<>();
  final List<Long> revisions = new ArrayList<>(List.of(2L));
  List<AffectedFlows.Flow> plannedScope = scope;
  ControlHistory.Outcome outcome = ControlHistory.Outcome.ACTIVE;
  long activeNanos = START + 5010 * MILLISECOND;
  Resolution resolution =
      new Resolution(1000 * MILLISECOND, 20 * MILLISECOND, 3000 * MILLISECOND, false);
  UnaryOperator<Map<String, JsonNode>> editFinalGraph = graph -> graph;
  Consumer<SourceRecorder> editSource = _ -> {};

  private final Map<Object, Long> countsByKey = new HashMap<>();
  private final List<Operation> creation =
      List.of(
          createPut("a.in", "kind: ingestor"),
          createPut("a.in2", "kind: ingestor"),
          createPut("a.clean", "kind: junction, inputs: [in, in2], steps: [{filter: kwh >= 0}]"),
          createPut("a.out", "kind: emitter, inputs: [clean], sink: {url: '" + MAIN + "'}"),
          createPut("b.in", "kind: ingestor"),
          createPut(
              "b.count",
              "kind: junction, inputs: [in], steps: [{state: {n: {initial: 0, update: state.n + 1}}}, {set: {n: state.n}}]"),
          createPut("b.out", "kind: emitter, inputs: [count], sink: {url: '" + OTHER + "'}"));
  private final List<Operation> edit =
      List.of(
          createPut(
              "a.clean",
              "kind: junction, inputs: [in, in2], steps: [{filter: kwh >= 2}, {set: {wh: kwh * 1000}}]"),
          createPut(
              "a.out", "kind: emitter, inputs: [clean], format: csv, sink: {url: '" + MAIN + "'}"),
          createPut("a.added", "kind: emitter, inputs: [in], sink: {url: '" + ADDED + "'}"));

  ScriptedRun() {
    this(_ -> {});
  }

  /** The outputs follow the receipts as {@code editReceipt} leaves them. */
  ScriptedRun(Consumer<Send> editReceipt) {
    for (String node : List.of("a.clean", "a.out")) {
      scope.add(new AffectedFlows.Flow("a.in", node));
      scope.add(new AffectedFlows.Flow("a.in2", node));
    }
    scope.add(new AffectedFlows.Flow("a.in", "a.added"));
    for (int i = 0; i < 3 * COUNT; i++) {
      Send send = new Send();
      send.site = i % 3;
      send.sequence = i / 3;
      send.recordNumber = send.sequence;
      send.revision = send.site < 2 && send.sequence >= FIRST_NEW_SEQUENCE ? 2 : 1;
      editReceipt.accept(send);
      sends.add(send);
      addOutputs(send);
    }
  }

  static Operation createPut(String id, String properties) {
    return new Operation(id, new YAMLMapper().readTree("{" + properties + "}"));
  }

  /** Returns the first output of {@code site} at {@code destination} from {@code sequence} on. */
  Output findOutput(String destination, int site, long sequence) {
    return outputs.stream()
        .filter(output ->
            output.destination.equals(destination)
                && output.send.site == site
                && output.send.sequence >= sequence)
        .findFirst()
        .orElseThrow();
  }

  /** Appends a delivery of the unmodified reading of {@code send}. */
  Output addOutput(Send send, String destination, String format) {
    Output output = new Output();
    output.send = send;
    output.destination = destination;
    output.format = format;
    output.fields.put("_id", send.site + "-" + send.recordNumber);
    output.fields.put("_revision", send.revision);
    Batch batch = createBatch(send);
    for (int i = 0; i < batch.schema().size(); i++) {
      output.fields.put(batch.schema().getField(i).name(), batch.getValue(0, i));
    }
    output.fields.put("time", Instant.EPOCH.plusNanos(send.getNanos()).toString());
    outputs.add(output);
    return output;
  }

  Verdict checkHistory() {
    return HistoryChecker.checkHistory(buildHistory());
  }

  History buildHistory() {
    GraphHistory graphs = new GraphHistory();
    graphs.addRevision(1, creation);
    graphs.addRevision(2, edit);
    SourceRecorder source = new SourceRecorder(readings, graphs, resolution);
    for (Send send : sends) {
      source.recordReceipts(
          send.site,
          send.sequence,
          new long[] {send.getNanos()},
          send.getNanos(),
          new OneReceipt(send));
    }
    editSource.accept(source);
    SinkRecorder sink = new SinkRecorder(readings, resolution, SinkRecorder.LatencyExclusion.NONE);
    for (Output output : outputs) {
      sink.recordDelivery(
          output.destination,
          Delivery.parsePayload(output.format, encodeOutput(output)),
          output.send.getNanos() + output.latencyNanos);
    }
    List<ControlHistory.Change> changes = new ArrayList<>(otherChanges);
    List<AffectedFlows.Flow> firstScope =
        List.copyOf(AffectedFlows.computeFlows(graphs, 1, creation).required());
    changes.add(
        new ControlHistory.Change(
            "create",
            "create",
            creation,
            true,
            ControlHistory.Outcome.ACTIVE,
            List.of(1L),
            START - 2,
            START - 1,
            null,
            firstScope,
            ""));
    changes.add(
        new ControlHistory.Change(
            "edit",
            "filter",
            edit,
            true,
            outcome,
            revisions,
            START + 5001 * MILLISECOND,
            activeNanos,
            plannedScope,
            scope,
            ""));
    goodputBySecond.forEach(
        (second, count) -> source.recordGoodput(second * 1000 * MILLISECOND, count));
    var control =
        new ControlHistory(
            "scripted",
            resolution.slotNanos(),
            START,
            START,
            START + 10_000 * MILLISECOND,
            false,
            1,
            1,
            changes,
            faults,
            editFinalGraph.apply(graphs.listDefinitions(2)),
            null,
            List.of(),
            episodes,
            overloads);
    return History.of(
        List.of(control),
        List.of(source.buildHistory(3 * COUNT, 0)),
        List.of(sink.buildHistory(0)));
  }

  private Batch createBatch(Send send) {
    return readings.createBatch(send.site, send.sequence, new long[] {send.getNanos()});
  }

  private void addOutputs(Send send) {
    Batch batch = createBatch(send);
    double kwh = (Double) batch.getValue(0, batch.schema().indexOf("kwh"));
    if (send.site == 2) {
      addOutput(send, OTHER, "json")
          .fields
          .put("n", countsByKey.merge(batch.getValue(0, 0), 1L, Long::sum));
    } else if (send.revision == 1 && kwh >= 0) {
      addOutput(send, MAIN, "json");
    } else if (send.revision == 2 && kwh >= 2) {
      addOutput(send, MAIN, "csv").fields.put("wh", kwh * 1000);
    }
    if (send.site == 0 && send.revision == 2) {
      addOutput(send, ADDED, "json");
    }
  }

  private static byte[] encodeOutput(Output output) {
    if (output.format.equals("json")) {
      return JsonMapper.shared().writeValueAsBytes(output.fields);
    }
    String row =
        output.fields.values().stream().map(String::valueOf).collect(Collectors.joining(","));
    return (String.join(",", output.fields.keySet()) + "\n" + row + "\n")
        .getBytes(StandardCharsets.UTF_8);
  }

  private record OneReceipt(Send send) implements Receipts {
    @Override
    public int getRowCount() {
      return 1;
    }

    @Override
    public long getPartitionId(int row) {
      return send.site;
    }

    @Override
    public long getRecordNumber(int row) {
      return send.recordNumber;
    }

    @Override
    public long getRevision(int row) {
      return send.revision;
    }
  }
}

package dev.penstock.server.preview;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs the current graph and a candidate over recent records, until a deadline. Confined to one
 * thread.
 */
public final class Preview {
  private static final int MIN_RECORD_COUNT = 100;
  private static final int MAX_RECORD_COUNT = 2000;

  /** Bounds records times nodes for one ingestor, and so the memory of a wide fan-out. */
  private static final int MAX_EVALUATION_COUNT = 100_000;

  private static final int MAX_PARTITION_COUNT = 8;

  private final ClusterServices services;
  private final CandidateFlows candidate;
  private final long deadlineNanos;
  private final Predicate<String> isVisible;
  private final Function<FlowNode, Junction> junctions;
  private final PreviewReport report;
  private final PreviewCost cost;
  private final ArrayNode ingestors = Documents.createObject().arrayNode();
  private final List<String> notes = new ArrayList<>();

  /** Creates a preview that ends at {@code deadlineNanos} of {@link System#nanoTime}. */
  public Preview(
      ClusterServices services,
      CandidateFlows candidate,
      long deadlineNanos,
      Predicate<String> isVisible) {
    this.services = services;
    this.candidate = candidate;
    this.deadlineNanos = deadlineNanos;
    this.isVisible = isVisible;
    junctions = services.createJunctionCache();
    cost = new PreviewCost(services.inspector(), deadlineNanos);
    report = new PreviewReport(candidate.flowCountsByEmitter(), isVisible);
  }

  /** Returns the document of a preview that has no results. */
  public static ObjectNode renderUnavailable(String cause) {
    ObjectNode document = Documents.createObject().put("complete", false);
    document.putArray("notes").add("The preview is unavailable: " + cause);
    List.of("warnings", "refusals", "ingestors", "sinks", "errors", "backlogs", "costs")
        .forEach(document::putArray);
    return document;
  }

  /** Runs the preview of a change that has the given {@code redirectBacklog}. */
  public ObjectNode runPreview(boolean redirectBacklog) {
    List<String> warnings = new ArrayList<>();

    ArrayNode backlogs = new PreviewBacklogs(services, redirectBacklog).readBacklogs(candidate);
    int previewedCount = 0;
    for (CandidateFlows.Ingestor ingestor : candidate.ingestors()) {
      try {
        if (isVisible.test(ingestor.nodeId())) {
          SharedSinkWarnings.checkIngestor(services.control(), ingestor, warnings);
        }
        previewIngestor(ingestor);
      } catch (HttpProblem problem) {
        notes.add(ingestor.nodeId() + " is not previewed: " + problem.getMessage());
      } catch (TimeoutException _) {
        break;
      }
      previewedCount++;
    }
    if (previewedCount < candidate.ingestorCount()) {
      notes.add(
          "The preview reached its limit after "
              + previewedCount
              + " of "
              + candidate.ingestorCount()
              + " ingestors");
    }
    ObjectNode document =
        Documents.createObject()
            .put("revision", candidate.revision())
            .put("complete", notes.isEmpty());
    Documents.putStrings(document, "notes", notes);
    Documents.putStrings(document, "warnings", warnings);
    report.putResults(document);
    cost.putResults(document);

    return document.set("ingestors", ingestors).set("backlogs", backlogs);
  }

  private void previewIngestor(CandidateFlows.Ingestor ingestor) throws TimeoutException {
    List<Records> sample = readSample(ingestor);
    PreviewCost.Measured<PreviewReport.Outcome> after =
        measureFlow(ingestor.after(), convertSample(ingestor, sample));
    PreviewCost.Measured<PreviewReport.Outcome> before =
        after.result() == null
            ? new PreviewCost.Measured<>(null, 0)
            : measureFlow(ingestor.before(), sample);
    if (ingestor.before() != null) {
      cost.addCosts(ingestor.before(), sample, before, after);
    }
    if (before.result() == null || after.result() == null) {
      throw new TimeoutException();
    }
    if (ingestor.before() == null) {
      report.addNewIngestor(ingestor.nodeId(), after.result());
    } else {
      report.addOutcomes(before.result(), after.result());
    }
    ObjectNode entry =
        ingestors
            .addObject()
            .put("node", ingestor.nodeId())
            .put("records", sample.stream().mapToLong(Records::getRowCount).sum());
    if (!sample.isEmpty()) {
      Documents.putTime(entry, "from", sample.getFirst().origin().ingestTimeNanos());
      Documents.putTime(entry, "to", sample.getLast().origin().ingestTimeNanos());
    }
  }

  /** Returns the ingestor's recent records that fit its current schema, oldest first. */
  private List<Records> readSample(CandidateFlows.Ingestor ingestor) throws TimeoutException {
    FlowGraph before = ingestor.before();
    FlowGraph after = ingestor.after();
    if (before == null) {
      return List.of();
    }
    Schema schema = before.getIngestor().outputSchema();
    int nodeCount = Math.max(before.nodes().size(), after == null ? 0 : after.nodes().size());
    int recordCount =
        Math.clamp(MAX_EVALUATION_COUNT / nodeCount, MIN_RECORD_COUNT, MAX_RECORD_COUNT);
    List<Records> sample = new ArrayList<>();
    for (FlowGraph.Layout layout : before.layouts().reversed()) {
      int missingCount = recordCount - sample.stream().mapToInt(Records::getRowCount).sum();
      if (missingCount >= MAX_PARTITION_COUNT) {
        sample.addAll(0, readLayoutTail(layout, schema, missingCount));
      }
    }
    return sample;
  }

  /** Partitions without records do not count towards {@link #MAX_PARTITION_COUNT}. */
  private List<Records> readLayoutTail(FlowGraph.Layout layout, Schema schema, int recordCount)
      throws TimeoutException {
    int partitionCount = Math.min(layout.partitions().size(), MAX_PARTITION_COUNT);
    int sampledCount = 0;
    List<Records> sample = new ArrayList<>();
    for (FlowGraph.Partition partition : layout.partitions()) {
      checkDeadline();
      List<Junction.Output> tail =
          new LogReader(services.inspector(), partition.log(), partition.replicas())
              .readTail(recordCount / partitionCount, _ -> true);
      for (Junction.Output output : tail) {
        if (output.records().batch().schema().findMismatch(schema) == null) {
          sample.add(output.records().withBatch(output.records().batch().project(schema)));
        }
      }
      if (!tail.isEmpty() && ++sampledCount == partitionCount) {
        break;
      }
    }
    sample.sort(Comparator.comparingLong(records -> records.origin().ingestTimeNanos()));
    return sample;
  }

  /**
   * Returns the records of {@code sample} that the ingestor's new schema would accept if their
   * sources sent them again as JSON, and reports the others.
   */
  private List<Records> convertSample(CandidateFlows.Ingestor ingestor, List<Records> sample)
      throws TimeoutException {
    FlowGraph after = ingestor.after();
    if (after == null || sample.isEmpty()) {
      return sample;
    }
    SampleDecoder decoder =
        new SampleDecoder(
            Objects.requireNonNull(ingestor.before()).getIngestor(), after.getIngestor());
    if (decoder.acceptsAllRecords()) {
      return sample;
    }
    List<Records> accepted = new ArrayList<>();
    for (Records records : sample) {
      for (int row = 0; row < records.getRowCount(); row++) {
        checkDeadline();
        Records record = records.selectRows(new int[] {row}, 1);
        String json = decoder.formatInput(record.batch());
        try {
          accepted.add(record.withBatch(decoder.decodeInput(json)));
        } catch (FormatException e) {
          report.addRefusedRecord(
              ingestor.nodeId(),
              new RecordFailure(
                  records.getId(row),
                  records.origin().revision(),
                  String.valueOf(e.getMessage()),
                  json));
        }
      }
    }
    return accepted;
  }

  private PreviewCost.Measured<PreviewReport.Outcome> measureFlow(
      @Nullable FlowGraph flow, List<Records> sample) {
    for (FlowNode node : flow == null || sample.isEmpty() ? List.<FlowNode>of() : flow.nodes()) {
      if (node.kind() == NodeKind.JUNCTION) {
        // Compiling is no cost of a record.
        var _ = junctions.apply(node);
      }
    }
    return cost.measureEvaluation(() -> evaluateFlow(flow, sample));
  }

  private PreviewReport.Outcome evaluateFlow(@Nullable FlowGraph flow, List<Records> sample)
      throws TimeoutException {
    PreviewReport.Outcome outcome = new PreviewReport.Outcome();
    if (flow == null) {
      return outcome;
    }
    outcome.addOutputs(flow.nodes(), Map.of());
    FlowNode ingestor = flow.getIngestor();
    try (FlowEvaluator evaluator = new FlowEvaluator(junctions, flow.nodes())) {
      for (Records records : sample) {
        checkDeadline();
        Records input = records.withBatch(records.batch().project(ingestor.outputSchema()));
        cost.evaluateRecords(
            input,
            part ->
                evaluator.evaluateInput(
                    ingestor, part, outputs -> outcome.addOutputs(flow.nodes(), outputs)));
      }
      if (!sample.isEmpty()) {
        evaluator.flushWindows(
            sample.getLast().origin(), outputs -> outcome.addOutputs(flow.nodes(), outputs));
      }
    }
    return outcome;
  }

  private void checkDeadline() throws TimeoutException {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new TimeoutException();
    }
  }
}

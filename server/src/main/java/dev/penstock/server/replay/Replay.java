package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.replay.ReplayCursor.Range;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Documents;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Evaluates an emitter's retained input with the current stateless nodes, and delivers it again, in
 * steps of about a second. All progress is in the text {@code next}, so any server can run the
 * following step. Confined to one thread.
 */
public final class Replay {
  static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BlockingRuntime runtime = BlockingRuntime.getCurrent();
  private final ReplayContext context;
  private final Redelivery redelivery;
  private final DeliveryPacer pacer;
  private final ArrayDeque<Range> ranges;
  private long startNanos;
  private long startCount;

  /**
   * Continues after the step that returned {@code next}, or finds the requested records if that is
   * null.
   */
  public Replay(ReplayContext context, Redelivery redelivery, @Nullable String next) {
    this.context = context;
    this.redelivery = redelivery;
    ReplayCursor cursor =
        next == null
            ? new ReplayCursor(new RangeFinder(context).findRanges(), 0)
            : ReplayCursor.parse(next);
    ranges = new ArrayDeque<>(cursor.ranges());
    pacer =
        new DeliveryPacer(
            redelivery, context.request.recordsPerSecond(), cursor.deliveryRecordCount());
  }

  /** Returns once the sink has acknowledged the step's outputs. */
  public void runStep() {
    startNanos = runtime.getMonotonicNanos();
    startCount = redelivery.getInputCount();
    while (!ranges.isEmpty() && !isStepOver()) {
      Range rest = replayRange(ranges.removeFirst());
      if (rest != null) {
        ranges.addFirst(rest);
      }
    }
    pacer.flushRecords();
  }

  public ObjectNode renderProgress() {
    ObjectNode document =
        redelivery
            .renderCounts()
            .put("revision", context.flows.revision())
            .put("remainingRecords", countRemainingRecords());
    Documents.putStrings(document, "notes", context.gaps);
    return isFinished() ? document : document.put("next", formatNext());
  }

  boolean isFinished() {
    return ranges.isEmpty();
  }

  long countRemainingRecords() {
    return ranges.stream().mapToLong(Range::recordCount).sum();
  }

  String formatNext() {
    return new ReplayCursor(List.copyOf(ranges), pacer.getDeliveryRecordCount()).format();
  }

  private boolean isStepOver() {
    return redelivery.getInputCount() > startCount
        && runtime.getMonotonicNanos() - startNanos >= STEP_NANOS;
  }

  /** Returns what remains of the range at the end of the step, or null. */
  private @Nullable Range replayRange(Range range) {
    RangeReader reader = new RangeReader(context, range, Integer.MAX_VALUE);
    FlowGraph flow = reader.getPartition().flow();
    redelivery.setEndNumber(range.partitionId(), reader.readEndNumber());
    long firstCount = redelivery.getInputCount();
    Map<Long, FlowEvaluator> evaluatorsByRevision = new HashMap<>();
    for (LogReader.Entry entry = reader.peekEntry(); entry != null; entry = reader.peekEntry()) {
      Origin origin = entry.getOrigin();
      List<Records> inputs = reader.takeRecords();
      if (inputs.isEmpty()
          || !context.request.hasStarted(origin)
          || context.request.hasEnded(origin)) {
        continue;
      }
      FlowEvaluator evaluator =
          evaluatorsByRevision.computeIfAbsent(
              origin.revision(),
              revision ->
                  new FlowEvaluator(
                      context.junctions,
                      context
                          .getIds(flow)
                          .restoreSuffixes(FlowNode.getNodeKey(range.partitionId()), revision)));
      long number = origin.firstRecordNumber();
      for (Records input : inputs) {
        for (int row = Math.clamp(range.firstNumber() - number, 0, input.getRowCount());
            row < input.getRowCount(); ) {
          if (isStepOver()) {
            long remainingCount =
                Math.max(0, range.recordCount() - (redelivery.getInputCount() - firstCount));
            return new Range(
                range.partitionId(),
                entry.getOffset(),
                range.endOffset(),
                remainingCount,
                number + row);
          }
          Records part = pacer.selectRows(input, row);
          evaluateRecords(flow, evaluator, part);
          row += part.getRowCount();
        }
        number += input.getRowCount();
      }
    }
    return null;
  }

  private void evaluateRecords(FlowGraph flow, FlowEvaluator evaluator, Records records) {
    FlowNode ingestor = flow.getIngestor();
    Records projected =
        context.projectRecords(
            ingestor,
            records,
            error ->
                redelivery.addFailures(
                    ingestor.nodeId(), records.getId(0), error, records.getRowCount()));
    if (projected != null) {
      evaluator.evaluateInput(
          ingestor,
          projected,
          outputs -> {
            redelivery.addOutputs(flow.nodes(), outputs);
            pacer.addRecords(0);
          });
    }
    redelivery.addInputCount(records.getRowCount());
    pacer.addRecords(records.getRowCount());
  }
}

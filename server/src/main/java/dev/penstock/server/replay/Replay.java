package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.replay.ReplayCursor.Range;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Documents;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Evaluates an emitter's retained input with the current stateless nodes, and delivers it again, in
 * steps of about a second. All progress is in the text {@code next}, so any server can run the
 * following step. Confined to one thread.
 */
public final class Replay {
  static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private interface RecordHandler {
    void handleRecords(FlowGraph flow, FlowEvaluator evaluator, Records records);
  }

  private final BlockingRuntime runtime = BlockingRuntime.getCurrent();
  private final ReplayContext context;
  private final Redelivery redelivery;
  private final DeliveryPacer pacer;
  private final ArrayDeque<Range> ranges;
  private final UpsertTable table;
  private final Map<Long, LaterCorrections> correctionsByPartition = new HashMap<>();
  private final Map<Long, ExtensionLimit> limitsByPartition = new HashMap<>();
  private final @Nullable MergedRanges merged;
  private @Nullable SurplusOutputs surplus;
  private long maxSurplusBytes;
  private long startNanos;
  private boolean hasProgress;

  /** Whether this or an earlier runner can have delivered a correction of the current range. */
  private boolean hasCorrectedSinceExtension = true;

  /**
   * Continues after the step that returned {@code next}, or finds the requested records if that is
   * null.
   */
  public Replay(ReplayContext context, Redelivery redelivery, @Nullable String next) {
    this.context = context;
    this.redelivery = redelivery;
    table = new UpsertTable(context, redelivery);
    ReplayCursor cursor =
        next == null
            ? new ReplayCursor(new RangeFinder(context).findStatelessRanges(), 0)
            : ReplayCursor.parse(next);
    ranges = new ArrayDeque<>(cursor.ranges());
    pacer =
        new DeliveryPacer(
            redelivery, context.request.recordsPerSecond(), cursor.deliveryRecordCount());
    merged =
        LaterCorrections.mergesIngestors(context)
            ? new MergedRanges(context, redelivery, pacer, ranges)
            : null;
  }

  /** Returns once the sink has acknowledged the step's outputs. */
  public void runStep() {
    startNanos = runtime.getMonotonicNanos();
    hasProgress = false;
    if (merged != null) {
      replayMerged(merged);
    }
    while (merged == null && !ranges.isEmpty() && !isStepOver()) {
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

  /** Makes the replay count its {@link SurplusOutputs}, on at most {@code maxBytes} of state. */
  void countSurplus(long maxBytes) {
    maxSurplusBytes = maxBytes;
    surplus = SurplusOutputs.create(context, new StateHistory(context), redelivery, table);
  }

  /** Releases the state of {@link #countSurplus}, and ends that count. */
  void closeSurplus() {
    if (surplus != null) {
      surplus.close();
      surplus = null;
    }
  }

  private boolean isStepOver() {
    return hasProgress && runtime.getMonotonicNanos() - startNanos >= STEP_NANOS;
  }

  private void replayMerged(MergedRanges inputs) {
    Map<List<Object>, FlowEvaluator> evaluators = new HashMap<>();
    RecordHandler handler =
        (flow, evaluator, records) -> {
          if (isRequested(records.origin())) {
            deliverRecords(flow, evaluator, records);
          } else {
            deliverCorrections(flow, evaluator, records);
          }
        };
    PartitionMerger.Input input = inputs.findNextInput();
    // Opening the readers of many partitions can take longer than a step.
    startNanos = runtime.getMonotonicNanos();
    for (; input != null && !isStepOver(); input = inputs.findNextInput()) {
      inputs.readEntry(
          input,
          (range, reader) -> readEntry(range, reader, evaluators, this::isStepOver, handler));
    }
    ranges.clear();
    ranges.addAll(inputs.listRanges());
  }

  private boolean isRequested(Origin origin) {
    return context.request.hasStarted(origin) && !context.request.hasEnded(origin);
  }

  /** Returns what remains of the range at the end of the step, or null. */
  private @Nullable Range replayRange(Range range) {
    RangeReader reader = new RangeReader(context, range, Integer.MAX_VALUE);
    LogReader.Entry first = reader.peekEntry();
    if (first == null
        ? !LaterCorrections.isNeeded(context)
        : !context.request.hasEnded(first.getOrigin())) {
      table.addPartition(range.partitionId(), reader::readEndNumber);
      return readRange(range, reader, this::isStepOver, this::deliverRecords);
    }
    if (range.firstNumber() == 0) {
      // A live correction can precede the replayed output until the sink has that.
      pacer.flushRecords();
      reader.extendRange();
      hasCorrectedSinceExtension = false;
    }
    Range rest = readRange(range, reader, this::isStepOver, this::deliverCorrections);
    // A live correction can also precede a replayed one.
    return rest == null
            && hasCorrectedSinceExtension
            && getExtensionLimit(range.partitionId()).tryStartExtension()
        ? new Range(range.partitionId(), reader.getEndOffset(), reader.getEndOffset(), 0, 0)
        : rest;
  }

  private ExtensionLimit getExtensionLimit(long partitionId) {
    return limitsByPartition.computeIfAbsent(partitionId, _ -> new ExtensionLimit(context, 1));
  }

  /** Returns what remains of the range once {@code isOver}, or null. */
  private @Nullable Range readRange(
      Range range, RangeReader reader, BooleanSupplier isOver, RecordHandler handler) {
    long firstCount = redelivery.getInputCount();
    Map<List<Object>, FlowEvaluator> evaluators = new HashMap<>();
    for (LogReader.Entry entry = reader.peekEntry(); entry != null; entry = reader.peekEntry()) {
      if (!context.request.hasStarted(entry.getOrigin())) {
        var _ = reader.takeRecords();
        continue;
      }
      Range rest =
          readEntry(
              range.subtractRecords(redelivery.getInputCount() - firstCount),
              reader,
              evaluators,
              isOver,
              handler);
      if (rest != null) {
        return rest;
      }
    }
    return null;
  }

  /** Takes the next entry. Returns what remains of the range once {@code isOver}, or null. */
  private @Nullable Range readEntry(
      Range range,
      RangeReader reader,
      Map<List<Object>, FlowEvaluator> evaluators,
      BooleanSupplier isOver,
      RecordHandler handler) {
    FlowGraph flow = reader.getPartition().flow();
    long ingestorKey = FlowNode.getNodeKey(range.partitionId());
    long firstCount = redelivery.getInputCount();
    LogReader.Entry entry = Objects.requireNonNull(reader.peekEntry());
    Origin origin = entry.getOrigin();
    List<Records> inputs = reader.takeRecords();
    if (inputs.isEmpty()) {
      return null;
    }
    FlowEvaluator evaluator =
        evaluators.computeIfAbsent(
            List.of(ingestorKey, origin.revision(), isRequested(origin)),
            _ ->
                new FlowEvaluator(
                    context.junctions,
                    isRequested(origin)
                        ? context.getIds(flow).restoreSuffixes(ingestorKey, origin.revision())
                        : context.getIds(flow).findSuffixes(ingestorKey, origin.revision())));
    long number = origin.firstRecordNumber();
    for (Records input : inputs) {
      for (int row = Math.clamp(range.firstNumber() - number, 0, input.getRowCount());
          row < input.getRowCount(); ) {
        if (isOver.getAsBoolean()) {
          return new Range(
              range.partitionId(),
              entry.getOffset(),
              reader.getEndOffset(),
              range.subtractRecords(redelivery.getInputCount() - firstCount).recordCount(),
              number + row);
        }
        Records part = pacer.selectRows(input, row);
        handler.handleRecords(flow, evaluator, part);
        hasProgress = true;
        row += part.getRowCount();
      }
      number += input.getRowCount();
    }
    return null;
  }

  private void deliverRecords(FlowGraph flow, FlowEvaluator evaluator, Records records) {
    if (context.request.hasEnded(records.origin())) {
      return;
    }
    FlowNode ingestor = flow.getIngestor();
    Records projected =
        context.projectRecords(
            ingestor,
            records,
            error ->
                redelivery.addFailures(
                    ingestor.nodeId(), records.getId(0), error, records.getRowCount()));
    if (projected != null) {
      if (surplus != null) {
        surplus.startRecords(flow, records, projected);
      }
      evaluator.evaluateInput(
          ingestor,
          projected,
          outputs -> {
            if (surplus != null) {
              surplus.subtractOutputs(outputs);
            }
            redelivery.addOutputs(flow.nodes(), outputs);
            pacer.addRecords(0);
          });
      if (surplus != null) {
        surplus.finishRecords(true);
        if (surplus.getMemoryBytes() > maxSurplusBytes) {
          SurplusOutputs.reportUncounted(
              context, "The former state exceeds maxBytes=" + maxSurplusBytes);
          closeSurplus();
        }
      }
    }
    redelivery.addInputCount(records.getRowCount());
    pacer.addRecords(records.getRowCount());
  }

  /** Delivers the {@link LaterCorrections} among the outputs of records from outside the range. */
  private void deliverCorrections(FlowGraph flow, FlowEvaluator evaluator, Records records) {
    LaterCorrections corrections =
        correctionsByPartition.computeIfAbsent(
            LaterCorrections.spansPartitions(context) ? 0 : records.origin().partitionId(),
            this::readReplayedTimes);
    FlowNode emitter = flow.nodes().getLast();
    if (surplus != null) {
      // Without state, it evaluates only records that have the schema of their revision.
      surplus.startRecords(flow, records, records);
    }
    evaluateOutputs(
        flow,
        evaluator,
        records,
        outputs -> {
          int[] rows =
              IntStream.range(0, outputs.getRowCount())
                  .filter(row -> corrections.selectCorrection(outputs, row, surplus))
                  .toArray();
          if (rows.length > 0) {
            Junction.Output output =
                new Junction.Output(outputs.selectRows(rows, rows.length), null, List.of());
            redelivery.addOutputs(List.of(emitter), Map.of(emitter.nodeKey(), output));
            pacer.addRecords(rows.length);
            hasCorrectedSinceExtension = true;
            if (merged != null) {
              merged.addCorrections(rows.length);
            } else {
              getExtensionLimit(records.origin().partitionId()).addCorrections(rows.length);
            }
          }
        });
    if (surplus != null) {
      surplus.finishRecords(false);
    }
  }

  /** Evaluates the range of a partition again, or of all if {@code partitionId} is 0. */
  private LaterCorrections readReplayedTimes(long partitionId) {
    LaterCorrections corrections = new LaterCorrections(context);
    Consumer<Records> collector =
        outputs ->
            IntStream.range(0, outputs.getRowCount())
                .forEach(row -> corrections.addOutput(outputs, row));
    for (Range range :
        context.callWithRetries(
            () -> new RangeFinder(context, context.readCurrentFlows()).findRanges())) {
      if (partitionId == 0 || partitionId == range.partitionId()) {
        var _ =
            readRange(
                range,
                new RangeReader(context, range, Integer.MAX_VALUE),
                () -> false,
                (flow, evaluator, records) -> evaluateOutputs(flow, evaluator, records, collector));
      }
    }
    startNanos = runtime.getMonotonicNanos();
    return corrections;
  }

  /** Passes the emitter's outputs to {@code consumer}, and ignores failures. */
  private void evaluateOutputs(
      FlowGraph flow, FlowEvaluator evaluator, Records records, Consumer<Records> consumer) {
    Records projected = context.projectRecords(flow.getIngestor(), records, _ -> {});
    if (projected != null) {
      evaluator.evaluateInput(
          flow.getIngestor(),
          projected,
          outputs -> {
            Junction.Output output = outputs.get(flow.nodes().getLast().nodeKey());
            if (output != null) {
              consumer.accept(output.records());
            }
          });
    }
  }
}

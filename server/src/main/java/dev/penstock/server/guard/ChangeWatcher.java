package dev.penstock.server.guard;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.Guard;
import dev.penstock.control.api.GuardSample;
import dev.penstock.control.api.Job;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.ClusterServices;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Samples the records in the scope of one guarded change, and evaluates them both with the current
 * graph and with the one that a revert would give. Both see the same records, so no pattern of
 * traffic looks like a drop. Confined to its executor.
 */
final class ChangeWatcher implements AutoCloseable {
  /** Bounds records times nodes in one sample. */
  private static final int MAX_EVALUATION_COUNT = 200_000;

  private static final int MIN_RECORD_COUNT = 200;
  private static final int MAX_RECORD_COUNT = 5000;
  private static final int MAX_PARTITION_COUNT = 256;
  private static final int MAX_CHECKED_SINK_COUNT = 16;

  /**
   * A drop must last this many samples, so that the first of several sources' bursts does not
   * decide.
   */
  private static final int CONFIRMING_SAMPLE_COUNT = 5;

  /** Runs an evaluation within the server's limits. */
  interface Budget {
    void runEvaluation(Runnable evaluation);

    long getMaxStateBytes();
  }

  private final ClusterServices services;
  private final Executor executor;
  private final Budget budget;
  private final long revision;
  private final Map<Long, FlowComparison> comparisonsByIngestorKey = new TreeMap<>();
  private Function<FlowNode, Junction> junctions;
  private TailSampler sampler;
  private CandidateFlows revert = new CandidateFlows(0, List.of(), 0, List.of(), Map.of());
  private boolean needsPlan = true;

  /** The counts of the comparisons that were restarted to free their state. */
  private OutputSums earlierSums = new OutputSums();

  private long earlierRecordCount;
  private Guard.Counts counts = Guard.Counts.NONE;
  private int sampleCount;
  private int dropSampleCount;

  ChangeWatcher(ClusterServices services, Executor executor, Budget budget, long revision) {
    this.services = services;
    this.executor = executor;
    this.budget = budget;
    this.revision = revision;
    junctions = services.createJunctionCache();
    sampler = new TailSampler(services.inspector(), executor);
  }

  /** Compares further records. The result never fails, and must precede the next call. */
  CompletableFuture<GuardSample> takeSample(Job.WatchChange job) {
    sampleCount++;
    return (needsPlan || job.graphRevision() > revert.revision()
            ? services.control().getJobs().planRevert(revision)
            : CompletableFuture.completedFuture(revert))
        .thenComposeAsync(this::readSample, executor)
        .thenApplyAsync(sample -> compareSample(job, sample), executor)
        .thenComposeAsync(
            result ->
                result.violation() == null
                    ? checkRejections(job, result)
                    : CompletableFuture.completedFuture(result),
            executor)
        .exceptionallyAsync(
            failure -> {
              needsPlan = true;
              return new GuardSample(
                  revision,
                  0,
                  counts,
                  null,
                  String.valueOf(Throwables.getRootCause(failure).getMessage()));
            },
            executor);
  }

  @Override
  public void close() {
    comparisonsByIngestorKey.values().forEach(FlowComparison::close);
    comparisonsByIngestorKey.clear();
  }

  private CompletableFuture<TailSampler.Sample> readSample(CandidateFlows plan) {
    boolean hasOtherFlows = !listSignatures(plan).equals(listSignatures(revert));
    revert = plan;
    needsPlan = false;
    if (hasOtherFlows) {
      junctions = services.createJunctionCache();
      sampler = new TailSampler(services.inspector(), executor);
      earlierSums = new OutputSums();
      earlierRecordCount = 0;
      restartComparisons();
    }
    int nodeCount = streamFlows(plan).mapToInt(flow -> flow.nodes().size()).max().orElse(1);
    return sampler.readSample(
        selectTurn(
            streamFlows(plan)
                .flatMap(flow -> flow.getLogs(flow.getIngestor().nodeKey()).stream())
                .toList(),
            MAX_PARTITION_COUNT),
        Math.clamp(MAX_EVALUATION_COUNT / nodeCount, MIN_RECORD_COUNT, MAX_RECORD_COUNT));
  }

  private void restartComparisons() {
    close();
    for (CandidateFlows.Ingestor ingestor : revert.ingestors()) {
      if (ingestor.before() != null) {
        comparisonsByIngestorKey.put(
            ingestor.before().getIngestor().nodeKey(),
            new FlowComparison(revision, ingestor.before(), findEarlierFlows(ingestor), junctions));
      }
    }
  }

  /** An ingestor that the change added continues the removed one that shared most of its sinks. */
  private @Nullable FlowGraph findEarlierFlows(CandidateFlows.Ingestor ingestor) {
    if (ingestor.after() != null) {
      return ingestor.after();
    }
    List<FlowNode> current = Objects.requireNonNull(ingestor.before()).nodes();
    ToLongFunction<FlowGraph> countSharedSinks =
        flows ->
            flows.nodes().stream()
                .filter(earlier ->
                    current.stream()
                        .anyMatch(node -> FlowComparison.continuesEmitter(node, earlier)))
                .count();
    return revert.ingestors().stream()
        .filter(other -> other.before() == null)
        .map(CandidateFlows.Ingestor::after)
        .filter(Objects::nonNull)
        .filter(flows -> countSharedSinks.applyAsLong(flows) > 0)
        .max(
            Comparator.comparing((FlowGraph flows) ->
                    flows.getIngestor().outputSchema().equals(current.getFirst().outputSchema()))
                .thenComparingLong(countSharedSinks))
        .orElse(null);
  }

  private GuardSample compareSample(Job.WatchChange job, TailSampler.Sample sample) {
    needsPlan = sample.error() != null;
    evaluateSample(sample, FlowComparison::addSample);
    Collection<FlowComparison> comparisons = comparisonsByIngestorKey.values();
    OutputSums sums = earlierSums.copySums();
    comparisons.forEach(comparison -> comparison.collectCounts(sums));
    List<String> currentIds =
        streamFlows(revert).flatMap(flow -> flow.nodes().stream()).map(FlowNode::nodeId).toList();
    sums.removeEmitters(
        job.removedNodeIds().stream().filter(id -> !currentIds.contains(id)).toList());
    counts =
        new Guard.Counts(
            earlierRecordCount
                + comparisons.stream().mapToLong(FlowComparison::getRecordCount).sum(),
            sums.listEmitters());
    String drop = sums.findDrop(job.maxOutputDrop(), job.isLast());
    dropSampleCount = drop == null ? 0 : dropSampleCount + 1;
    String violation =
        comparisons.stream()
            .map(FlowComparison::findNewFailure)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(dropSampleCount >= CONFIRMING_SAMPLE_COUNT ? drop : null);
    if (comparisons.stream().mapToLong(FlowComparison::getStateBytes).sum()
        > budget.getMaxStateBytes()) {
      earlierSums = sums;
      earlierRecordCount = counts.recordCount();
      restartComparisons();
      evaluateSample(sample, FlowComparison::warmUp);
    }
    String error =
        job.isLast() && sample.error() == null ? findOmission(comparisons) : sample.error();
    return new GuardSample(
        revision, drop == null && error == null ? job.requestNanos() : 0, counts, violation, error);
  }

  /** Describes records in the change's scope that the guard could not compare, or returns null. */
  private @Nullable String findOmission(Collection<FlowComparison> comparisons) {
    if (revert.ingestorCount() > revert.ingestors().size()) {
      return "a guard watches only %d of the %d ingestors in scope"
          .formatted(revert.ingestors().size(), revert.ingestorCount());
    }
    return comparisons.stream().anyMatch(FlowComparison::lacksBaseline)
        ? "the records do not fit the schema from before the change, and no earlier record was available"
        : null;
  }

  private void evaluateSample(
      TailSampler.Sample sample, BiConsumer<FlowComparison, List<Records>> action) {
    Map<Long, List<Records>> recordsByIngestorKey =
        sample.records().stream()
            .collect(
                Collectors.groupingBy(
                    records -> FlowNode.getNodeKey(records.origin().partitionId())));
    try {
      budget.runEvaluation(() ->
          comparisonsByIngestorKey.forEach((key, comparison) ->
              action.accept(comparison, recordsByIngestorKey.getOrDefault(key, List.of()))));
    } catch (RuntimeException e) {
      // One version has counted records that the other has not.
      restartComparisons();
      throw e;
    }
  }

  private CompletableFuture<GuardSample> checkRejections(Job.WatchChange job, GuardSample sample) {
    RejectionCheck check = new RejectionCheck(services.control(), services.inspector(), job);
    List<String> emitterIds =
        streamFlows(revert)
            .flatMap(flow -> flow.nodes().stream())
            .filter(node -> node.kind() == NodeKind.EMITTER && node.getLogic().writesDeadLetters())
            .map(FlowNode::nodeId)
            .distinct()
            .toList();
    CompletableFuture<Optional<String>> first = CompletableFuture.completedFuture(Optional.empty());
    for (String emitterId : selectTurn(emitterIds, MAX_CHECKED_SINK_COUNT)) {
      first =
          first.thenCombine(
              check.findIncrease(emitterId), (earlier, later) -> earlier.or(() -> later));
    }
    return first.thenApply(increase ->
        increase
            .map(violation -> new GuardSample(revision, 0, sample.counts(), violation, null))
            .orElse(sample));
  }

  /** Returns up to {@code maxCount} elements, and others for the next sample. */
  private <T> List<T> selectTurn(List<T> elements, int maxCount) {
    List<List<T>> turns = Lists.partition(elements, maxCount);
    return turns.isEmpty() ? elements : turns.get(sampleCount % turns.size());
  }

  private static List<String> listSignatures(CandidateFlows plan) {
    return streamFlows(plan)
        .flatMap(flow -> flow.nodes().stream())
        .map(FlowNode::signature)
        .toList();
  }

  /** Returns the flows of the current graph. */
  private static Stream<FlowGraph> streamFlows(CandidateFlows plan) {
    return plan.ingestors().stream().map(CandidateFlows.Ingestor::before).filter(Objects::nonNull);
  }
}

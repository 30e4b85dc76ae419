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
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
 *
 * <p>A guard passes only if each dead letter and sampled loss in its scope also occurs without the
 * change. It reverts only if both versions have evaluated the same records, and no later edit lies
 * between the ingestor and the difference. Anything else is an ambiguous {@link Finding}.
 */
final class ChangeWatcher implements AutoCloseable {
  /** Bounds records times nodes in one sample. */
  private static final int MAX_EVALUATION_COUNT = 200_000;

  private static final int MIN_RECORD_COUNT = 200;
  private static final int MAX_RECORD_COUNT = 5000;
  private static final int MAX_PARTITION_COUNT = 256;
  private static final int MAX_CHECKED_SINK_COUNT = 16;
  private static final int MAX_SCANNED_NODE_COUNT = 32;

  /**
   * A drop must last this many samples, so that the first of several sources' bursts does not
   * decide.
   */
  private static final int CONFIRMING_SAMPLE_COUNT = 5;

  /**
   * An ambiguous finding lasts longer before it ends the guard, so that a violation precedes it.
   */
  private static final int INCONCLUSIVE_SAMPLE_COUNT = 2 * CONFIRMING_SAMPLE_COUNT;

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
  private final LiveFailureCheck liveFailures;
  private Function<FlowNode, Junction> junctions;
  private TailSampler sampler;
  private CandidateFlows revert = new CandidateFlows(0, List.of(), 0, List.of(), Map.of());
  private boolean needsPlan = true;

  /** The counts of the comparisons that were restarted to free their state. */
  private OutputSums earlierSums = new OutputSums();

  /** The closed comparisons of the latest such restart, whose counts the live check needs. */
  private List<FlowComparison> earlierComparisons = List.of();

  private long earlierRecordCount;
  private Guard.Counts counts = Guard.Counts.NONE;
  private int sampleCount;
  private int dropSampleCount;
  private int inconclusiveSampleCount;

  /** By emitter id, the latest result of the sinks that reject too much. */
  private final Map<String, Finding> rejectionsByNodeId = new TreeMap<>();

  /** The emitters whose sinks have been checked since the end of the duration. */
  private final Set<String> checkedIds = new HashSet<>();

  /** The emitters for which all servers have been asked, and whose baseline is stored or empty. */
  private final Set<String> searchedIds = new HashSet<>();

  ChangeWatcher(ClusterServices services, Executor executor, Budget budget, long revision) {
    this.services = services;
    this.executor = executor;
    this.budget = budget;
    this.revision = revision;
    liveFailures = new LiveFailureCheck(services, executor, budget, revision);
    junctions = services.createJunctionCache();
    sampler = new TailSampler(services.inspector(), executor);
  }

  /** Compares further records. The result never fails, and must precede the next call. */
  CompletableFuture<GuardSample> takeSample(Job.WatchChange job) {
    sampleCount++;
    return (needsPlan || job.graphRevision() > revert.revision()
            ? services.control().getJobs().planRevert(revision)
            : CompletableFuture.completedFuture(revert))
        .thenComposeAsync(
            plan -> {
              applyPlan(job, plan);
              CompletableFuture<LiveFailureCheck.Pages> letters =
                  liveFailures.readPages(selectTurn(listFailingIds(job), MAX_SCANNED_NODE_COUNT));
              return letters
                  .handle((_, failure) -> failure == null)
                  .thenComposeAsync(_ -> readSample(), executor)
                  .thenComposeAsync(sample -> checkSample(job, sample, letters), executor);
            },
            executor)
        .exceptionallyAsync(
            failure -> {
              needsPlan = true;
              return new GuardSample(
                  revision, 0, counts, null, describeFailure(failure), null, Map.of());
            },
            executor);
  }

  @Override
  public void close() {
    comparisonsByIngestorKey.values().forEach(FlowComparison::close);
    comparisonsByIngestorKey.clear();
  }

  /** A check that fails keeps the guard from passing, but hides no finding of the others. */
  private CompletableFuture<GuardSample> checkSample(
      Job.WatchChange job,
      TailSampler.Sample sample,
      CompletableFuture<LiveFailureCheck.Pages> letters) {
    Map<String, Finding> stateDropsByNodeId = new LinkedHashMap<>();
    List<Finding> findings = compareSample(job, sample, stateDropsByNodeId);
    LiveDropCheck liveDrops =
        new LiveDropCheck(
            services.control(), services.inspector(), executor, job, listCountedComparisons());
    CompletableFuture<Map<Long, Guard.SinkCounts>> baselines = checkRejections(job);
    return CompletableFuture.allOf(
            baselines,
            stateDropsByNodeId.isEmpty()
                ? CompletableFuture.allOf()
                : liveDrops
                    .confirmDrops(stateDropsByNodeId, job.isLast() && liveFailures.hasPassedEnd())
                    .thenAcceptAsync(findings::addAll, executor),
            job.isLast()
                ? liveFailures
                    .checkProgress(streamFlows(revert).toList())
                    .thenComposeAsync(
                        _ ->
                            liveFailures.hasPassedEnd()
                                ? liveDrops.findPossibleDrops(listDeletedIds(job))
                                : CompletableFuture.completedFuture(List.<Finding>of()),
                        executor)
                    .thenAcceptAsync(findings::addAll, executor)
                : CompletableFuture.allOf(),
            letters.thenCompose(
                pages -> liveFailures.explainFailures(pages, comparisonsByIngestorKey, listLogs())))
        .handleAsync(
            (_, failure) -> {
              needsPlan |= failure != null;
              return judgeFindings(
                  job,
                  findings,
                  baselines.isCompletedExceptionally() ? Map.of() : baselines.resultNow(),
                  failure == null ? sample.error() : describeFailure(failure));
            },
            executor);
  }

  private List<FlowComparison> listCountedComparisons() {
    return Stream.concat(earlierComparisons.stream(), comparisonsByIngestorKey.values().stream())
        .toList();
  }

  private List<String> listDeletedIds(Job.WatchChange job) {
    List<String> currentIds =
        streamFlows(revert).flatMap(flow -> flow.nodes().stream()).map(FlowNode::nodeId).toList();
    return job.removedNodeIds().stream().filter(id -> !currentIds.contains(id)).toList();
  }

  private void applyPlan(Job.WatchChange job, CandidateFlows plan) {
    boolean hasOtherFlows = !listSignatures(plan).equals(listSignatures(revert));
    if (hasOtherFlows && plan.revision() != job.graphRevision()) {
      throw new IllegalStateException(
          "the flows are of revision=%d, but the scope is of revision=%d"
              .formatted(plan.revision(), job.graphRevision()));
    }
    revert = plan;
    needsPlan = false;
    if (hasOtherFlows) {
      junctions = services.createJunctionCache();
      sampler = new TailSampler(services.inspector(), executor);
      earlierSums = new OutputSums();
      earlierComparisons = List.of();
      earlierRecordCount = 0;
      restartComparisons(job);
    }
  }

  private CompletableFuture<TailSampler.Sample> readSample() {
    int nodeCount = streamFlows(revert).mapToInt(flow -> flow.nodes().size()).max().orElse(1);
    return sampler.readSample(
        selectTurn(listLogs(), MAX_PARTITION_COUNT),
        Math.clamp(MAX_EVALUATION_COUNT / nodeCount, MIN_RECORD_COUNT, MAX_RECORD_COUNT));
  }

  private List<SliceItem.Location> listLogs() {
    return streamFlows(revert)
        .flatMap(flow -> flow.getLogs(flow.getIngestor().nodeKey()).stream())
        .toList();
  }

  /** Returns the nodes in scope whose dead letters are failures of the graph, not of a sink. */
  private List<String> listFailingIds(Job.WatchChange job) {
    return streamFlows(revert)
        .flatMap(flow -> flow.nodes().stream())
        .filter(node -> node.kind() != NodeKind.EMITTER && job.scope().containsNode(node.nodeId()))
        .map(FlowNode::nodeId)
        .distinct()
        .toList();
  }

  private void restartComparisons(Job.WatchChange job) {
    close();
    for (CandidateFlows.Ingestor ingestor : revert.ingestors()) {
      if (ingestor.before() != null) {
        comparisonsByIngestorKey.put(
            ingestor.before().getIngestor().nodeKey(),
            new FlowComparison(
                revision, job.scope(), ingestor.before(), findEarlierFlows(ingestor), junctions));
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
                    current.stream().anyMatch(node -> NodePairs.continuesEmitter(node, earlier)))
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

  /**
   * Omits the drops until {@link #CONFIRMING_SAMPLE_COUNT} samples have had one. A drop that
   * depends on temporary state goes to {@code stateDropsByNodeId} instead of the result.
   */
  private List<Finding> compareSample(
      Job.WatchChange job, TailSampler.Sample sample, Map<String, Finding> stateDropsByNodeId) {
    needsPlan = sample.error() != null;
    evaluateSample(job, sample, FlowComparison::addSample);
    Collection<FlowComparison> comparisons = comparisonsByIngestorKey.values();
    OutputSums sums = earlierSums.copySums();
    comparisons.forEach(comparison -> comparison.collectCounts(sums));
    sums.removeEmitters(listDeletedIds(job));
    counts =
        new Guard.Counts(
            earlierRecordCount
                + comparisons.stream().mapToLong(FlowComparison::getRecordCount).sum(),
            sums.listEmitters());
    List<Finding> findings = new ArrayList<>();
    comparisons.stream()
        .map(FlowComparison::findNewFailure)
        .filter(Objects::nonNull)
        .forEach(findings::add);
    Map<String, String> drops = sums.describeDrops(job.maxOutputDrop(), job.isLast());
    dropSampleCount = drops.isEmpty() ? 0 : dropSampleCount + 1;
    if (dropSampleCount >= CONFIRMING_SAMPLE_COUNT) {
      Set<String> stateDependentIds =
          listCountedComparisons().stream()
              .flatMap(FlowComparison::streamStateDependentIds)
              .collect(Collectors.toSet());
      drops.forEach((nodeId, drop) -> {
        Finding finding =
            new Finding(
                drop,
                findFirst(comparison -> comparison.findAmbiguity(nodeId, job.maxOutputDrop())));
        if (finding.isViolation() && stateDependentIds.contains(nodeId)) {
          stateDropsByNodeId.put(nodeId, finding);
        } else {
          findings.add(finding);
        }
      });
    }
    String omission = job.isLast() && sample.error() == null ? findOmission() : null;
    if (omission != null) {
      findings.add(new Finding("The duration is over", omission));
    }
    if (comparisons.stream().mapToLong(FlowComparison::getStateBytes).sum()
        > budget.getMaxStateBytes()) {
      // The next comparisons would lack the evidence that makes a drop ambiguous.
      earlierSums =
          comparisons.stream().anyMatch(FlowComparison::isConfounded) ? new OutputSums() : sums;
      earlierComparisons = List.copyOf(comparisons);
      earlierRecordCount = counts.recordCount();
      restartComparisons(job);
      evaluateSample(job, sample, FlowComparison::warmUp);
    }
    return findings;
  }

  private GuardSample judgeFindings(
      Job.WatchChange job,
      List<Finding> flowFindings,
      Map<Long, Guard.SinkCounts> baselines,
      @Nullable String error) {
    List<Finding> findings = new ArrayList<>(flowFindings);
    findings.addAll(rejectionsByNodeId.values());
    Finding liveFailure = liveFailures.getFinding();
    // A failure of unknown cause does not end the guard early, which could still find a violation.
    if (liveFailure != null && (liveFailure.isViolation() || job.isLast())) {
      findings.add(liveFailure);
    }
    inconclusiveSampleCount = findings.isEmpty() ? 0 : inconclusiveSampleCount + 1;
    boolean isWithinLimits =
        findings.isEmpty()
            && dropSampleCount == 0
            && error == null
            && liveFailures.isComplete(listFailingIds(job))
            && checkedIds.containsAll(findRejectingEmitters(job).keySet());
    return new GuardSample(
        revision,
        isWithinLimits ? job.requestNanos() : 0,
        counts,
        findings.stream()
            .filter(Finding::isViolation)
            .findFirst()
            .map(Finding::formatReason)
            .orElse(null),
        error == null && job.isLast() && !liveFailures.isComplete(listFailingIds(job))
            ? "a junction has a backlog, or its dead letters are too many to check"
            : error,
        inconclusiveSampleCount >= INCONCLUSIVE_SAMPLE_COUNT
            ? findings.getFirst().formatReason()
            : null,
        baselines);
  }

  private static String describeFailure(Throwable failure) {
    return String.valueOf(Throwables.getRootCause(failure).getMessage());
  }

  /** Describes records in the change's scope that the guard could not compare, or returns null. */
  private @Nullable String findOmission() {
    if (revert.ingestorCount() > revert.ingestors().size()) {
      return "a guard watches only %d of the %d ingestors in scope"
          .formatted(revert.ingestors().size(), revert.ingestorCount());
    }
    return !comparisonsByIngestorKey.isEmpty() && counts.recordCount() == 0
        ? "no record in the change's scope could be compared"
        : findFirst(FlowComparison::findOmission);
  }

  private @Nullable String findFirst(Function<FlowComparison, @Nullable String> query) {
    return comparisonsByIngestorKey.values().stream()
        .map(query)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void evaluateSample(
      Job.WatchChange job,
      TailSampler.Sample sample,
      BiConsumer<FlowComparison, List<Records>> action) {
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
      restartComparisons(job);
      throw e;
    }
  }

  /** Updates {@link #rejectionsByNodeId} for some of the emitters, and returns their baselines. */
  private CompletableFuture<Map<Long, Guard.SinkCounts>> checkRejections(Job.WatchChange job) {
    RejectionCheck check = new RejectionCheck(services.control(), services.inspector(), job);
    Map<String, FlowNode> emitters = findRejectingEmitters(job);
    rejectionsByNodeId.keySet().retainAll(emitters.keySet());
    Map<Long, Guard.SinkCounts> baselines = new TreeMap<>();
    return CompletableFuture.allOf(
            selectTurn(List.copyOf(emitters.values()), MAX_CHECKED_SINK_COUNT).stream()
                .map(emitter ->
                    check
                        .checkEmitter(
                            emitter,
                            listPredecessorIds(emitter),
                            !searchedIds.contains(emitter.nodeId())
                                || rejectionsByNodeId.containsKey(emitter.nodeId()))
                        .thenAcceptAsync(
                            result -> {
                              baselines.put(emitter.nodeKey(), result.baseline());
                              if (result.baseline().recordCount() == 0
                                  || job.baselines().containsKey(emitter.nodeKey())) {
                                searchedIds.add(emitter.nodeId());
                              }
                              rejectionsByNodeId.compute(
                                  emitter.nodeId(), (_, _) -> result.finding());
                              if (job.isLast()) {
                                checkedIds.add(emitter.nodeId());
                              }
                            },
                            executor))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> baselines);
  }

  /** Returns, by id, the emitters in scope that have {@code onReject: deadLetter}. */
  private Map<String, FlowNode> findRejectingEmitters(Job.WatchChange job) {
    Map<String, FlowNode> emitters = new TreeMap<>();
    streamFlows(revert)
        .flatMap(flow -> flow.nodes().stream())
        .filter(
            node -> node.getLogic().writesDeadLetters() && job.scope().containsNode(node.nodeId()))
        .forEach(node -> emitters.put(node.nodeId(), node));
    return emitters;
  }

  /** Returns the emitters that {@code emitter} continues: itself, or those that it has replaced. */
  private List<String> listPredecessorIds(FlowNode emitter) {
    List<String> earlierIds =
        revert.ingestors().stream()
            .map(CandidateFlows.Ingestor::after)
            .filter(Objects::nonNull)
            .flatMap(flow -> flow.nodes().stream())
            .filter(earlier -> NodePairs.continuesEmitter(emitter, earlier))
            .map(FlowNode::nodeId)
            .distinct()
            .toList();
    return revert.flowCountsByEmitter().containsKey(emitter.nodeId())
            || earlierIds.contains(emitter.nodeId())
        ? List.of(emitter.nodeId())
        : earlierIds;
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

package dev.penstock.server.replay;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Intervals;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.replay.PartitionMerger.Input;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.HttpProblem;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs one part of a replay through temporary state. It merges its partitions by ingest time, and
 * aligns them at each change that has affected the state. The order is a function of the logs, so a
 * successor repeats it and skips what was delivered. Blocks; confined to one thread.
 */
final class StatefulReplay implements AutoCloseable {
  /** What one pass over the records is for. */
  enum Pass {
    /** Precedes every effect, and reports the gaps that depend on the records. */
    VERIFY,
    /** Fills the {@link VersionCounts} or {@link MovedParts} for a later pass. */
    COUNT_VERSIONS,
    BUILD_STATE,
    DELIVER
  }

  private final BlockingRuntime runtime = BlockingRuntime.getCurrent();
  private final ReplayContext context;
  private final ReplayRequest request;
  private final Redelivery redelivery;
  private final DeliveryPacer pacer;
  private final ScratchJunctions scratch;
  private final @Nullable IdleKeyCheck idleKeys;
  private final @Nullable DuplicateOrderCheck duplicates;
  private final @Nullable ExpiryCheck expiries;
  private final @Nullable SortOrderCheck sortOrder;

  private final SharedKeyCheck sharedKeys;
  private final List<String> omittedIngestorIds;
  private final WarmUpEvaluator warmUp;
  private final KeptWindowCheck keptWindows;
  private final List<FlowNode> nodes;
  private final FlowNode emitter;
  private final List<FlowNode> holders;
  private final long holdingNanos;
  private final PartitionMerger merger;
  private final long maxStateBytes;
  private final Pass pass;
  private final long startedNanos;

  /** Whether a window with requested records can have the id of a later record. */
  private final boolean mergesPartitions;

  /**
   * The ingestors that share state with the range, and whose records can have earlier revisions.
   */
  private final Set<String> dependentIngestorIds;

  /** Whether a record from before the range can leave a sort after one of it, and reach state. */
  private final boolean sortsBeforeState;

  /** Null unless a corrected window or interval takes the id of the delivered one. */
  private final @Nullable CorrectionIds correctionIds;

  private final @Nullable RaisedVersions raisedVersions;
  private final @Nullable StaleIntervals staleIntervals;
  private final @Nullable LaterCorrections laterCorrections;
  private final ExtensionLimit extensionLimit;
  private @Nullable SurplusOutputs surplus;
  private @Nullable SurplusHeldOutputs heldSurplus;

  private final ArrayDeque<StateHistory.Boundary> boundaries;
  private final long plannedCount;

  /** The junctions that may still hold requested records. */
  private final Set<Long> unreleasedKeys = new HashSet<>();

  /** By node key, the time of the last change in the range that has kept the windows open. */
  private final Map<Long, Long> keptNanosByKey = new HashMap<>();

  /** The outputs of this many steps have been delivered by a predecessor. */
  private final long skippedStepCount;

  /** The entries and boundaries passed. */
  private long stepCount;

  /**
   * The steps before {@link #extendForCorrections}. A successor can order the later ones otherwise.
   */
  private long plannedStepCount = Long.MAX_VALUE;

  private long recordCount;
  private long warmUpCount;
  private long lastRequestedNanos;
  private long endRevision = Long.MAX_VALUE;
  private long latestNanos;
  private long warmUpEndNanos;

  private @Nullable Input lastInput;
  private boolean hasFinishedHolders;
  private boolean needsExtension = true;

  /** Whether an output can belong to the range, which need not have a record in this part. */
  private boolean hasReachedRange;

  /** After an installation, it ends at that revision. */
  StatefulReplay(
      ReplayContext context,
      Redelivery redelivery,
      ReplayPart part,
      ReplayJob replay,
      long maxStateBytes,
      VersionCounts versions,
      MovedParts movedParts,
      Pass pass) {
    this.pass = pass;
    startedNanos = replay.startedNanos();
    this.maxStateBytes = maxStateBytes;
    this.context = context;
    this.redelivery = redelivery;
    request = context.request;
    pacer = new DeliveryPacer(redelivery, request.recordsPerSecond(), 0);
    duplicates = pass == Pass.VERIFY ? new DuplicateOrderCheck(context) : null;
    sortOrder = pass == Pass.VERIFY ? new SortOrderCheck(context) : null;

    omittedIngestorIds = replay.omittedIngestorIds();
    sharedKeys = new SharedKeyCheck(context, pass == Pass.VERIFY ? omittedIngestorIds : List.of());

    StateHistory history = new StateHistory(context);
    dependentIngestorIds =
        context.flows.flows().stream()
            .filter(context::sharesState)
            .map(flow -> flow.getIngestor().nodeId())
            .filter(ingestorId ->
                request.fromNanos() == 0 && !history.getFirstBarrierIds().contains(ingestorId))
            .collect(Collectors.toSet());
    scratch =
        new ScratchJunctions(
            context,
            context.junctions,
            history,
            context::getIds,
            this::addOutputs,
            this::addIntervals);
    IdleRowEmitter idleRows = new IdleRowEmitter(context, scratch, history, () -> hasReachedRange);
    List<ReplayCursor.Range> ranges = ReplayCursor.parse(part.next()).ranges();
    keptWindows =
        new KeptWindowCheck(context, scratch, idleRows, history, ranges, () -> hasReachedRange);
    keptWindows.limitProgress(0);
    expiries = pass == Pass.VERIFY ? new ExpiryCheck(context, idleRows) : null;
    idleKeys =
        expiries == null || duplicates == null
            ? null
            : new IdleKeyCheck(
                context, Sets.union(expiries.getHolderKeys(), duplicates.getHolderKeys()));
    warmUp =
        new WarmUpEvaluator(
            context,
            scratch,
            idleRows,
            keptWindows,
            new FormerFlows(context, history, replay.warmUpLogic(), new FormerFlowPlanner(context)),
            new DiscardedRecords(
                context,
                history,
                (repair, node) -> repair.isAppliedTo(node, context.request.nodeId())),
            () -> hasReachedRange);
    mergesPartitions = scratch.mergesPartitions();
    nodes = context.listNodes();
    emitter = context.getEmitter();
    holders = nodes.stream().filter(FlowNode::holdsRows).toList();
    sortsBeforeState =
        nodes.stream()
            .dropWhile(node -> !node.getLogic().hasSort())
            .anyMatch(node -> node.getLogic().hasKeyedState());
    holders.forEach(node -> unreleasedKeys.add(node.nodeKey()));
    if (pass == Pass.VERIFY
        && holders.stream().anyMatch(DuplicateOrderCheck::deduplicatesHeldRows)) {
      warmUp.setHeldRowListener(this::verifyHeldRows);
    }
    holdingNanos = WarmUpPlanner.computeHorizonNanos(context, holders);
    boundaries = new ArrayDeque<>(history.getBoundaries());
    merger = new PartitionMerger(replay.splits());
    merger.addRanges(context, ranges);
    plannedCount = ranges.stream().mapToLong(ReplayCursor.Range::recordCount).sum();
    skippedStepCount = pass == Pass.DELIVER ? part.deliveredCount() : Long.MAX_VALUE;
    if (part.installedRevision() != 0) {
      endAtRevision(part.installedRevision());
    }
    correctionIds =
        context.emitsIntervals() && !context.raisesVersions() && pass != Pass.BUILD_STATE
            ? new CorrectionIds(
                context,
                history,
                ranges,
                endRevision,
                replay,
                versions,
                movedParts,
                pass,
                this::checkMemory)
            : null;
    raisedVersions = context.raisesVersions() ? new RaisedVersions(endRevision) : null;
    staleIntervals =
        raisedVersions != null && pass == Pass.VERIFY
            ? new StaleIntervals(context, history, ranges, endRevision, this::checkMemory)
            : null;
    extensionLimit = new ExtensionLimit(context, 0);
    laterCorrections =
        LaterCorrections.isNeeded(context) || LaterCorrections.mergesIngestors(context)
            ? new LaterCorrections(context)
            : null;
    if (pass == Pass.DELIVER) {
      UpsertTable table = new UpsertTable(context, redelivery);
      merger
          .getInputs()
          .forEach(
              input -> table.addPartition(input.partition.getId(), input.reader::readEndNumber));
      surplus = SurplusOutputs.create(context, history, redelivery, table);
    } else if (pass == Pass.VERIFY) {
      heldSurplus = SurplusHeldOutputs.create(context, history, keptWindows, ranges, replay);
    }
  }

  /** Evaluates for about a second. Returns false once nothing remains. */
  boolean runStep() {
    long startNanos = runtime.getMonotonicNanos();
    while (passNext() || finishCounting() || extendForCorrections()) {
      if (runtime.getMonotonicNanos() - startNanos >= Replay.STEP_NANOS) {
        checkMemory();
        return true;
      }
    }
    return false;
  }

  /** Emits the rows whose keys have been idle up to the start of the replay. */
  void finishHolders() {
    if (hasUnreadEntries()) {
      return;
    }
    stepCount++;
    advanceTime(startedNanos);
    hasReachedRange = true;
    for (FlowNode node : holders) {
      // The reset of an installation emits the open windows of the former state.
      if (raisedVersions != null || (pass == Pass.VERIFY && request.installState())) {
        scratch.releaseRows(node, Math.min(endRevision, request.revision() + 1), latestNanos);
      }
      scratch.emitIdleRows(node, latestNanos);
    }
  }

  /** Ends a pass {@link Pass#VERIFY}, and reports its gaps. */
  void finishVerification() {
    finishHolders();
    IdleKeyCheck keys = Objects.requireNonNull(idleKeys);
    keys.reportIdleKeys(latestNanos);
    Predicate<FlowNode> isTimed =
        holder -> mergesPartitions || keys.hasIdleKey(holder, latestNanos);
    Objects.requireNonNull(expiries).reportExpiries(isTimed);
    Objects.requireNonNull(duplicates).reportHeldDuplicates(isTimed);
    if (!hasUnreadEntries()) {
      reportHeldRows();
    }
    if (staleIntervals != null) {
      staleIntervals.reportIntervals();
    }
    if (correctionIds != null) {
      if (context.movesRowsBetweenWindows()) {
        correctionIds.startOpenWindows();
        holders.forEach(node -> scratch.releaseRows(node, request.revision(), latestNanos));
      }
      boolean hasDependentState =
          holders.size() > 1
              || nodes.stream()
                  .dropWhile(node -> !node.holdsRows())
                  .anyMatch(node -> node.getLogic().hasLaterState());
      correctionIds.verifyParts(hasDependentState ? 0 : warmUpEndNanos);
    }
    if (heldSurplus != null) {
      heldSurplus.countSurplus(redelivery);
    }
  }

  private boolean hasUnreadEntries() {
    return merger.hasEntry(origin -> origin.revision() < endRevision);
  }

  private void reportHeldRows() {
    long pendingUntilNanos = 0;
    for (FlowNode node : holders) {
      if (holdsRequestedRows(node)) {
        context.reportHeldRows(node);
      } else if (latestNanos < pendingUntilNanos
          && unreleasedKeys.contains(node.nodeKey())
          && ScratchJunctions.countHeldRows(scratch.getStore(node).getTableUsages(), Long.MAX_VALUE)
              > 0) {
        // A kept window arrives under a later revision, so any held row can derive from the range.
        context.reportGap(
            "%s can still hold outputs of windows that were kept open through the range, and these are not corrected. Replay again after %s"
                .formatted(node.nodeId(), Instant.ofEpochSecond(0, pendingUntilNanos)));
      }
      Long keptNanos = keptNanosByKey.get(node.nodeKey());
      if (keptNanos != null) {
        pendingUntilNanos =
            Math.max(pendingUntilNanos, LongMath.saturatedAdd(keptNanos, holdingNanos));
      }
    }
  }

  private boolean holdsRequestedRows(FlowNode node) {
    return unreleasedKeys.contains(node.nodeKey())
        && ScratchJunctions.countHeldRows(
                scratch.getStore(node).getTableUsages(), context.findHeldEndRevision(node))
            > 0;
  }

  /**
   * Returns the value for {@link ReplayPart#deliveredCount}, once the sink has acknowledged all
   * outputs.
   */
  long flushOutputs() {

    pacer.flushRecords();
    return Math.max(Math.min(stepCount, plannedStepCount), skippedStepCount);
  }

  /** Adds the records that have been committed since the ranges were planned or last extended. */
  void extendRanges() {
    merger.extendRanges();
  }

  /** Makes the replay end at the barriers of {@code revision}, which is active. */
  void endAtRevision(long revision) {
    endRevision = revision;
    extendRanges();
  }

  ScratchJunctions getScratch() {
    return scratch;
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns {@code deliveries} with the counts of the records read. */
  ReplayPart.Counts addRecordCounts(ReplayPart.Counts deliveries, boolean isFinished) {
    return deliveries.withRecords(
        recordCount,
        warmUpCount,
        isFinished ? 0 : Math.max(0, plannedCount - recordCount - warmUpCount));
  }

  @Override
  public void close() {
    scratch.close();
    closeSurplus();
    if (correctionIds != null) {
      correctionIds.close();
    }
    if (staleIntervals != null) {
      staleIntervals.close();
    }
  }

  /**
   * A live correction can precede the replayed output until the sink has that, and a replayed
   * correction too. Returns false once an extension has had none, or at the limit of extensions.
   */
  private boolean extendForCorrections() {
    if (pass != Pass.DELIVER
        || !LaterCorrections.isNeeded(context)
        || request.installState()
        || !needsExtension) {
      return false;
    }
    needsExtension = false;
    if (!extensionLimit.tryStartExtension()) {
      return false;
    }
    pacer.flushRecords();
    plannedStepCount = Math.min(plannedStepCount, stepCount);
    extendRanges();
    return true;
  }

  /** Runs one step of counting the versions that no entry of the replay emits. */
  private boolean finishCounting() {
    if (pass != Pass.COUNT_VERSIONS || correctionIds == null) {
      return false;
    }
    if (!hasFinishedHolders) {
      hasFinishedHolders = true;
      finishHolders();
    }
    return correctionIds.readToEnd();
  }

  private void closeSurplus() {
    if (surplus != null) {
      surplus.close();
      surplus = null;
    }
    if (heldSurplus != null) {
      heldSurplus.close();
      heldSurplus = null;
    }
  }

  private void checkSurplusMemory() {
    if ((surplus != null || heldSurplus != null)
        && scratch.getMemoryBytes()
                + (surplus == null ? 0 : surplus.getMemoryBytes())
                + (heldSurplus == null ? 0 : heldSurplus.getMemoryBytes())
            > maxStateBytes) {
      closeSurplus();
      SurplusOutputs.reportUncounted(
          context, "The former and the rebuilt state exceed maxBytes=" + maxStateBytes);
    }
  }

  private void checkMemory() {
    checkSurplusMemory();
    if (scratch.getMemoryBytes()
            + sharedKeys.getMemoryBytes()
            + (duplicates == null ? 0 : duplicates.getMemoryBytes())
            + (expiries == null ? 0 : expiries.getMemoryBytes())
            + (idleKeys == null ? 0 : idleKeys.getMemoryBytes())
            + (correctionIds == null ? 0 : correctionIds.getMemoryBytes())
            + (staleIntervals == null ? 0 : staleIntervals.getMemoryBytes())
        > maxStateBytes) {
      throw new HttpProblem(
          409,
          "The temporary state exceeds maxBytes=%d; raise -Xmx, or shorten warmUp (--warm-up)"
              .formatted(maxStateBytes));
    }
  }

  private void advanceTime(long timeNanos) {
    latestNanos = Math.max(latestNanos, timeNanos);
    if (!hasReachedRange) {
      warmUpEndNanos = latestNanos;
    }
    if (correctionIds != null) {
      correctionIds.advanceTime(timeNanos);
    }
    if (staleIntervals != null) {
      staleIntervals.advanceTime(timeNanos);
    }
    if (heldSurplus != null) {
      heldSurplus.advanceTime(timeNanos, maxStateBytes);
      checkSurplusMemory();
    }
    warmUp.advanceTime(timeNanos);
  }

  private void addIntervals(FlowNode node, long splitRevision, Intervals intervals) {
    if (!hasReachedRange && intervals.isWindow() && intervals.records().getRowCount() > 0) {
      keptWindows.checkWarmUpEmission(node, latestNanos);
    }
    if (correctionIds != null) {
      correctionIds.addCorrected(node, splitRevision, intervals);
    }
    if (staleIntervals != null) {
      staleIntervals.addReplayed(node, intervals);
    }
    if (heldSurplus != null) {
      heldSurplus.addIntervals(node, intervals);
    }
  }

  /** Passes one entry or boundary, and returns false if there is none. */
  private boolean passNext() {
    boolean hasRequestedEntries =
        merger.hasEntry(origin ->
            origin.revision() < endRevision
                && (laterCorrections != null || !request.hasEnded(origin)));
    if (!hasRequestedEntries && unreleasedKeys.isEmpty() && !request.installState()) {
      return false;
    }
    PartitionMerger.Next next = merger.findNext(boundaries.peek(), endRevision);
    scratch.setPendingNanos(next.pendingNanos());
    Input earliest = next.input();
    long earliestNanos = next.timeNanos();
    if (next.isChangeDue()) {
      passBoundary(boundaries.remove());
      return true;
    }
    if (earliest != null
        && !hasRequestedEntries
        && earliestNanos > LongMath.saturatedAdd(lastRequestedNanos, holdingNanos)) {
      stepCount++;
      advanceTime(earliestNanos);
      hasReachedRange = true;
      for (FlowNode node : holders) {
        scratch.emitIdleRows(node, earliestNanos);
      }
      if (holders.stream().anyMatch(this::holdsRequestedRows)) {
        lastRequestedNanos = earliestNanos;
      } else {
        unreleasedKeys.clear();
      }
    } else if (earliest != null) {
      passEntry(earliest, Objects.requireNonNull(earliest.reader.peekEntry()));
    }
    return earliest != null;
  }

  private void passBoundary(StateHistory.Boundary boundary) {
    stepCount++;
    advanceTime(boundary.timeNanos());
    // The rows that a change releases have the revision before it.
    boolean isInTimeRange = boundary.timeNanos() >= request.fromNanos();
    hasReachedRange |= isInTimeRange && boundary.revision() > request.fromRevision();
    warmUp.passBoundary(boundary);
    if (surplus != null) {
      surplus.passBoundary(boundary);
    }
    if (expiries != null) {
      expiries.startBoundary(boundary);
    }
    scratch.passBoundary(
        boundary,
        merger.getInputs().stream()
            .filter(input -> boundary.ingestorIds().contains(input.partition.getIngestorId()))
            .anyMatch(input -> {
              LogReader.Entry next = input.reader.peekEntry();
              return input.hadRecords || (next != null && next.getPrecedingRecordCount() > 0);
            }));
    if (expiries != null) {
      expiries.finishBoundary();
    }
    if (boundary.revision() >= request.beforeRevision()
        && ScratchJunctions.releasesRows(boundary.stream())) {
      unreleasedKeys.remove(boundary.node().nodeKey());
    }
    if (holders.size() > 1
        && boundary.changesInput()
        && boundary.node().getLogic().hasWindow()
        && !ScratchJunctions.releasesRows(boundary.stream())
        && boundary.revision() > request.fromRevision()
        && boundary.revision() <= context.findHeldEndRevision(boundary.node())) {
      keptNanosByKey.put(boundary.node().nodeKey(), boundary.timeNanos());
    }
    boolean isLastOfChange =
        boundaries.isEmpty() || boundaries.element().revision() > boundary.revision();
    hasReachedRange |=
        isLastOfChange && isInTimeRange && boundary.revision() == request.fromRevision();

    if (isLastOfChange) {
      keptWindows.limitProgress(boundary.revision());
    }
    if (isLastOfChange && !unreleasedKeys.isEmpty()) {
      // A junction that still holds requested records can pass them to the others.
      holders.forEach(node -> unreleasedKeys.add(node.nodeKey()));
    }
  }

  private void passEntry(Input input, LogReader.Entry entry) {
    stepCount++;
    Origin origin = entry.getOrigin();
    advanceTime(origin.ingestTimeNanos());
    hasReachedRange |= request.hasStarted(origin);

    String ingestorId = input.partition.getIngestorId();
    boolean hasStarted =
        request.hasStarted(origin)
            || (hasReachedRange && dependentIngestorIds.contains(ingestorId));
    boolean isRequested = hasStarted && !request.hasEnded(origin);
    boolean mayCorrect =
        laterCorrections != null && laterCorrections.passEntry(ingestorId, origin, hasStarted);
    // A former flow has no emitter, and only a state needs it.
    hasStarted |=
        mayCorrect && input.partition.flow().nodes().stream().noneMatch(FlowEvaluator::isStateful);
    FlowGraph former = warmUp.passEntry(input.partition.flow(), entry, hasStarted);
    if (mayCorrect && former != null && entry.getRecordCount() > 0) {
      LaterCorrections.reportUnknownCorrections(
          context, ingestorId, "their state was built with other steps than the current ones");
    }
    if (isRequested) {
      input.startNumber = Math.min(input.startNumber, origin.firstRecordNumber());
      lastRequestedNanos = Math.max(lastRequestedNanos, origin.ingestTimeNanos());
      recordCount += entry.getRecordCount();
    } else {
      input.endNumber =
          request.hasEnded(origin)
              ? Math.min(input.endNumber, origin.firstRecordNumber())
              : input.endNumber;
      warmUpCount += entry.getRecordCount();
    }
    List<Records> batches = input.reader.takeRecords();
    if (former != null && former.nodes().isEmpty()) {
      return;
    }
    FlowNode ingestor = Objects.requireNonNullElse(former, input.partition.flow()).getIngestor();
    for (Records records : batches) {
      input.hadRecords = true;
      Records projected =
          context.projectRecords(
              ingestor,
              records,
              error -> {
                context.reportGap(
                    "The %s lacks records of %s. %s"
                        .formatted(
                            isRequested ? "rebuilt state" : "warm-up", ingestor.nodeId(), error));
                if (isRequested && stepCount > skippedStepCount) {
                  redelivery.addFailures(
                      ingestor.nodeId(), records.getId(0), error, records.getRowCount());
                }
              });
      if (projected == null) {
        continue;
      }
      verifyRecords(ingestor.nodeKey(), projected);
      sharedKeys.addRecords(ingestorId, projected);
      if (surplus != null && (isRequested || (hasStarted && laterCorrections != null))) {
        surplus.startRecords(input.partition.flow(), records, projected);
      }
      warmUp.evaluateRecords(input.partition.flow(), former, entry, projected, hasStarted, surplus);
      if (surplus != null) {
        surplus.finishRecords(isRequested && stepCount > skippedStepCount);
      }
    }
  }

  private void verifyRecords(long nodeKey, Records records) {
    if (idleKeys != null && duplicates != null) {
      idleKeys.addRecords(nodeKey, records, latestNanos);
      duplicates.addRecords(nodeKey, records, latestNanos);
    }
    if (expiries != null) {
      expiries.addRecords(nodeKey, records);
    }
  }

  private void verifyHeldRows(FlowNode holder, Records rows) {
    Objects.requireNonNull(duplicates).addHeldRows(holder, rows, latestNanos);
    Objects.requireNonNull(expiries).addHeldRows(holder, rows);
  }

  private void addOutputs(Map<Long, Junction.Output> outputs) {
    outputs.forEach((nodeKey, output) -> verifyRecords(nodeKey, output.records()));
    if (sortOrder != null) {
      sortOrder.checkOutputs(outputs, hasReachedRange);
    }
    if (surplus != null) {
      surplus.subtractOutputs(outputs);
    }
    Junction.Output emitted = outputs.get(emitter.nodeKey());
    // Only a held row can be in the warm-up here, and in the range in the live graph.
    if (heldSurplus != null && emitted != null && (hasReachedRange || !holders.isEmpty())) {
      heldSurplus.addReplayed(emitted.records(), correctionIds);
    }
    if (laterCorrections != null && hasReachedRange && emitted != null) {
      for (int row = 0; row < emitted.records().getRowCount(); row++) {
        if (isRequested(emitted.records(), row)) {
          laterCorrections.addOutput(emitted.records(), row);
        }
      }
    }
    if (!hasReachedRange || stepCount <= skippedStepCount) {
      return;
    }
    for (FlowNode node : nodes) {
      Junction.Output output = outputs.get(node.nodeKey());
      for (RecordFailure failure : output == null ? List.<RecordFailure>of() : output.failures()) {
        if (failure.revision() >= request.fromRevision()
            && failure.revision() < request.beforeRevision()) {
          redelivery.addFailures(node.nodeId(), failure.id(), failure.error(), 1);
        }
      }
    }
    if (emitted != null) {
      Records requested = selectRequestedRows(emitted.records());
      queueRecords(raisedVersions == null ? requested : raisedVersions.raiseVersions(requested));
    }
  }

  private void queueRecords(Records records) {
    for (int row = 0; row < records.getRowCount(); ) {
      Records part = pacer.selectRows(records, row);
      redelivery.addOutputs(
          List.of(emitter), Map.of(emitter.nodeKey(), new Junction.Output(part, null, List.of())));
      pacer.addRecords(part.getRowCount());
      needsExtension = true;
      extensionLimit.addCorrections(part.getRowCount());
      row += part.getRowCount();
    }
  }

  /** Returns the rows that correct an output of the range, or derive from one of its records. */
  private Records selectRequestedRows(Records records) {
    BitSet supersededRows = new BitSet();
    Records renamed =
        correctionIds == null ? records : correctionIds.replaceIds(records, supersededRows);
    int[] rows = new int[records.getRowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      if (!supersededRows.get(row)
          && (isRequested(records, row)
              || isRequested(renamed, row)
              || isLaterCorrection(records, row))) {
        rows[count++] = row;
      }
    }
    return count == rows.length ? renamed : renamed.selectRows(rows, count);
  }

  private boolean isLaterCorrection(Records records, int row) {
    return laterCorrections != null
        && laterCorrections.isLater(records, row)
        && laterCorrections.selectCorrection(records, row, surplus);
  }

  /** A window that began before the range and was still open in it can have requested records. */
  private boolean isRequested(Records records, int row) {
    if (lastInput == null || lastInput.partition.getId() != records.getPartitionId(row)) {
      lastInput = merger.findInput(records.getPartitionId(row));
    }
    if (lastInput != null && omittedIngestorIds.contains(lastInput.partition.getIngestorId())) {
      return false;
    }
    long number = records.getRecordNumber(row);
    if (lastInput == null
        || ((number >= lastInput.startNumber || sortsBeforeState)
            && number < lastInput.endNumber)) {
      return true;
    }
    return (number < lastInput.endNumber || (mergesPartitions && !unreleasedKeys.isEmpty()))
        && records.getSuffix(row).indexOf(Records.WINDOW_SEPARATOR) >= 0;
  }
}

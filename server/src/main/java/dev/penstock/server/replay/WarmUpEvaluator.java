package dev.penstock.server.replay;

import com.google.common.collect.Iterables;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import dev.penstock.server.inspection.LogReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Passes each row through the version of the path that it belongs to. A record belongs to the
 * version of its entry, also after a sort has held it, and a window to that of its emission. State
 * that has expired under one version stays expired. Confined to one thread.
 */
final class WarmUpEvaluator {
  /** {@code flow} is the current one, or {@code former} its version for some rows. */
  private record Version(FlowGraph flow, @Nullable FlowGraph former) {
    FlowGraph getFlow() {
      return former == null ? flow : former;
    }

    @Nullable FlowNode findNode(long nodeKey) {
      return Iterables.find(getFlow().nodes(), node -> node.nodeKey() == nodeKey, null);
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isSame(@Nullable Version other) {
      return other != null && getFlow() == other.getFlow();
    }
  }

  private final ReplayContext context;
  private final ReplayRequest request;
  private final ScratchJunctions scratch;
  private final IdleRowEmitter idleRows;
  private final KeptWindowCheck keptWindows;
  private final FormerFlows formerFlows;
  private final DiscardedRecords discards;
  private final BooleanSupplier hasReachedRange;
  private final List<FlowNode> windows;

  /** The ingest times ahead at which the versions change. */
  private final TreeSet<Long> switchTimes;

  /** By partition id and first record number, the versions of the entries. */
  private final Map<Long, TreeMap<Long, Version>> versionsByPartition = new HashMap<>();

  /** By the key of a junction that holds rows, the logic hash under which they are stored. */
  private final Map<Long, Long> storedHashes = new HashMap<>();

  /** The latest revision of an entry or boundary before the range. */
  private long passedRevision;

  private long nowNanos;
  private BiConsumer<FlowNode, Records> heldRowListener = (_, _) -> {};

  /** Call it before {@code scratch} has evaluated a record. */
  WarmUpEvaluator(
      ReplayContext context,
      ScratchJunctions scratch,
      IdleRowEmitter idleRows,
      KeptWindowCheck keptWindows,
      FormerFlows formerFlows,
      DiscardedRecords discards,
      BooleanSupplier hasReachedRange) {
    this.context = context;
    this.scratch = scratch;
    this.idleRows = idleRows;
    this.keptWindows = keptWindows;
    this.formerFlows = formerFlows;
    this.discards = discards;
    this.hasReachedRange = hasReachedRange;
    request = context.request;
    windows = context.listNodes().stream().filter(node -> node.getLogic().hasWindow()).toList();
    switchTimes = new TreeSet<>(formerFlows.getStartTimes());
    if (!formerFlows.isEmpty()) {
      scratch.setFormerVersions(formerFlows.junctions, this::evaluateHeldRows);
      if (request.fromNanos() > 0) {
        switchTimes.add(request.fromNanos());
      }
    }
  }

  /**
   * Passes the rows that a junction releases to {@code listener}, before its later steps. Call it
   * before the first record.
   */
  void setHeldRowListener(BiConsumer<FlowNode, Records> listener) {
    heldRowListener = listener;
    scratch.setFormerVersions(formerFlows.junctions, this::evaluateHeldRows);
  }

  /** Call it with the time of each entry and boundary, before that can start the range. */
  void advanceTime(long timeNanos) {
    while (!switchTimes.isEmpty()
        && switchTimes.first() <= timeNanos
        && !hasReachedRange.getAsBoolean()) {
      nowNanos = switchTimes.removeFirst() - 1;
      idleRows.advanceTime(nowNanos);
      windows.forEach(window -> scratch.emitIdleRows(window, idleRows.getProgressNanos(nowNanos)));
      for (FlowGraph flow : context.flows.flows()) {
        Version version = findVersion(flow, passedRevision);
        scratch.finalizeExpiry(version.flow, version.former, 0, nowNanos);
      }
    }
    nowNanos = Math.max(nowNanos, timeNanos);
    idleRows.advanceTime(nowNanos);
  }

  /** Call it before {@link ScratchJunctions#passBoundary}. */
  void passBoundary(StateHistory.Boundary boundary) {
    passReset(boundary);
    if (hasReachedRange.getAsBoolean()) {
      return;
    }
    if (boundary.node().getLogic().hasWindow()
        && boundary.stream() != null
        && !ScratchJunctions.releasesRows(boundary.stream())) {
      emitIdleWindows(boundary);
    }
    passedRevision = Math.max(passedRevision, boundary.revision());
  }

  private boolean isInRange(StateHistory.Boundary boundary) {
    return boundary.revision() >= request.fromRevision()
        && boundary.timeNanos() >= request.fromNanos();
  }

  /** Emits the windows that had left before the change gave the kept ones another version. */
  private void emitIdleWindows(StateHistory.Boundary boundary) {
    FlowNode window = boundary.node();
    boolean startsRange = isInRange(boundary);
    FlowGraph flow = findFlow(window.nodeKey(), boundary.revision() - 1).flow;
    Version before = findVersion(flow, boundary.revision() - 1);
    Version after = startsRange ? new Version(flow, null) : findVersion(flow, boundary.revision());
    if (startsRange) {
      keptWindows.alignStart(boundary, !before.isSame(after));
      return;
    }
    if (before.isSame(after)) {
      return;
    }
    if (listStepsToState(window, before).equals(listStepsToState(window, after))) {
      idleRows.emitCertainRows(window, boundary.timeNanos());
    } else if (!keptWindows.alignRows(window, boundary)) {
      context.reportGap(
          "A window of %s became idle or complete just before revision %d edited the steps between it and a state, and no log stores which of those it passed. Start before that revision to give it the current steps"
              .formatted(window.nodeId(), boundary.revision()));
    }
  }

  /** Emits the idle rows that reached the state which {@code boundary} resets. */
  private void passReset(StateHistory.Boundary boundary) {
    if (boundary.startedNames().isEmpty() || context.ignoresResets(boundary.node())) {
      return;
    }
    for (FlowNode holder : idleRows.listHoldersBefore(boundary.node())) {
      if (holder.nodeKey() == boundary.node().nodeKey()
          && ScratchJunctions.releasesRows(boundary.stream())) {
        continue;
      }
      if (isInRange(boundary)) {
        // The others count as emitted after the reset, and are corrected.
        idleRows.emitCertainRows(holder, boundary.timeNanos());
      } else if (!keptWindows.alignRows(holder, boundary)) {
        context.reportGap(
            "A row of %s became idle or complete just before revision %d reset %s, and no log stores which state got it. Start before that revision"
                .formatted(holder.nodeId(), boundary.revision(), boundary.node().nodeId()));
      }
    }
  }

  /** Returns the steps, routes and keys from {@code window} up to the last junction with state. */
  private static List<JsonNode> listStepsToState(FlowNode window, Version version) {
    return version.getFlow().nodes().reversed().stream()
        .dropWhile(node -> !node.getLogic().hasLaterState())
        .toList()
        .reversed()
        .stream()
        .dropWhile(node -> node.nodeKey() != window.nodeKey())
        .map(node -> GraphJson.MAPPER.readTree(node.logicJson()))
        .flatMap(logic ->
            Stream.concat(
                logic.path("steps").valueStream(),
                Stream.of(logic.path("routes"), logic.path("key"))))
        .filter(step -> !step.isMissingNode())
        .dropWhile(step -> !step.has("window") && !step.has("silence"))
        .toList();
  }

  /**
   * Returns the former flow that evaluates an entry of {@code flow}, or null for the current one.
   *
   * @param hasStarted whether the entry is in or after the range
   */
  @Nullable FlowGraph passEntry(FlowGraph flow, LogReader.Entry entry, boolean hasStarted) {
    idleRows.passEntry(entry);
    keptWindows.passEntry(entry);
    if (formerFlows.isEmpty()) {
      return null;
    }
    Origin origin = entry.getOrigin();
    if (!hasReachedRange.getAsBoolean()) {
      passedRevision = Math.max(passedRevision, origin.revision());
    }
    String ingestorId = flow.getIngestor().nodeId();
    FlowGraph former =
        hasStarted
            ? null
            : formerFlows.findFlow(
                ingestorId,
                formerFlows.resolveRevision(ingestorId, origin.revision(), passedRevision),
                origin.ingestTimeNanos());
    Version version = new Version(flow, former);
    if (entry.getRecordCount() > 0) {
      TreeMap<Long, Version> versions =
          versionsByPartition.computeIfAbsent(origin.partitionId(), _ -> new TreeMap<>());
      if (versions.isEmpty() || !version.isSame(versions.lastEntry().getValue())) {
        versions.put(origin.firstRecordNumber(), version);
      }
      version.getFlow().nodes().stream()
          .filter(FlowNode::holdsRows)
          .forEach(holder -> checkEncoding(holder, version));
    } else if (!hasStarted && EntryFormat.readBarrier(entry.payload()) != null) {
      scratch.finalizeExpiry(flow, former, origin.revision(), origin.ingestTimeNanos());
    }
    return former;
  }

  /** Evaluates records of {@code entry}. {@code former} is the result of {@link #passEntry}. */
  void evaluateRecords(
      FlowGraph flow,
      @Nullable FlowGraph former,
      LogReader.Entry entry,
      Records records,
      boolean hasStarted,
      @Nullable SurplusOutputs surplus) {
    long suffixRevision = Math.max(entry.getOrigin().revision(), request.fromRevision());
    (hasStarted ? DiscardedRecords.NONE : discards)
        .divideRecords(
            entry,
            records,
            (part, omittedKeys) -> {
              if (surplus != null && !hasStarted) {
                surplus.warmUp(flow, former, part, omittedKeys);
              }
              scratch.evaluateRecords(flow, former, part, suffixRevision, omittedKeys);
            });
  }

  private void checkEncoding(FlowNode holder, Version version) {
    long hash =
        Objects.requireNonNull(
                (version.former == null ? context.junctions : formerFlows.junctions)
                    .apply(holder)
                    .getWindowFormat())
            .logicHash();
    Long storedHash = storedHashes.put(holder.nodeKey(), hash);
    if (storedHash != null && storedHash != hash && scratch.countHeldRows(holder) > 0) {
      reportOtherFields(holder);
    }
  }

  private void reportOtherFields(FlowNode holder) {
    context.reportGap(
        "%s held rows from before the range with other fields, or for another window, than its later steps have, which the replay cannot repeat. Start at their revision to give them the current steps"
            .formatted(holder.nodeId()));
  }

  /** Passes each run of {@code rows}, which {@code holder} has released, through its version. */
  private void evaluateHeldRows(FlowNode holder, Records rows) {
    heldRowListener.accept(holder, rows);
    for (int start = 0, end; start < rows.getRowCount(); start = end) {
      Version version = findRowVersion(holder, rows, start);
      end = start + 1;
      while (end < rows.getRowCount() && version.isSame(findRowVersion(holder, rows, end))) {
        end++;
      }
      Records run = rows.selectRows(IntStream.range(start, end).toArray(), end - start);
      List<FlowNode> laterHolders =
          ScratchJunctions.listHoldersFrom(version.getFlow(), Set.of(holder.nodeKey())).stream()
              .skip(1)
              .toList();
      laterHolders.forEach(later -> checkEncoding(later, version));
      if (!scratch.evaluateHeldRows(holder.nodeKey(), version.former, laterHolders, run)) {
        reportOtherFields(holder);
      }
    }
  }

  private Version findRowVersion(FlowNode holder, Records rows, int row) {
    if (holder.getLogic().hasWindow() || formerFlows.isEmpty()) {
      return findFlow(
          holder.nodeKey(),
          hasReachedRange.getAsBoolean() ? Long.MAX_VALUE : rows.getRevision(row));
    }
    if (rows.getSuffix(row).indexOf(Records.WINDOW_SEPARATOR) < 0) {
      return Objects.requireNonNull(versionsByPartition.get(rows.getPartitionId(row)))
          .floorEntry(rows.getRecordNumber(row))
          .getValue();
    }
    if (request.fromNanos() > 0 || !formerFlows.getStartTimes().isEmpty()) {
      context.reportGap(
          "%s sorts windows, whose steps cannot be selected by a start time of this or an earlier replay. Start at an earlier revision"
              .formatted(holder.nodeId()));
    }
    return findFlow(holder.nodeKey(), rows.getRevision(row));
  }

  /**
   * Returns the version of a flow through the node. All have the same nodes behind it, but an
   * ingestor without warm-up records has no former flow, so any former one takes precedence.
   */
  private Version findFlow(long nodeKey, long revision) {
    Version fallback = null;
    for (FlowGraph flow : context.flows.flows()) {
      Version version = findVersion(flow, revision);
      if (version.former != null && version.findNode(nodeKey) != null) {
        return version;
      }
      Version current = new Version(flow, null);
      fallback = current.findNode(nodeKey) == null ? fallback : current;
    }
    return Objects.requireNonNull(fallback);
  }

  private Version findVersion(FlowGraph flow, long revision) {
    boolean hasStarted = revision >= request.fromRevision() && nowNanos >= request.fromNanos();
    return new Version(
        flow,
        hasStarted ? null : formerFlows.findFlow(flow.getIngestor().nodeId(), revision, nowNanos));
  }
}

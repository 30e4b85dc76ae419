package dev.penstock.operator.step;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.state.PagedStateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A junction as stages of steps. A window ends the first stage: if a later step failed the record
 * that closes a window, that window could never close.
 */
final class StepJunction implements Junction {
  private final @Nullable Stage windowStage;
  private final @Nullable WindowStep window;
  private final Stage finalStage;
  private final List<String> routeNames;
  private final List<StateDeclaration> declarations;
  private final List<TableCache.Handle> lookupTables;
  private final DropStep outputProjection;
  private final long timeoutNanos;
  private final boolean isInterpreted;

  /** If there is more than one route, the last of {@code steps} appends the route column. */
  StepJunction(
      List<Step> steps, List<String> routeNames, boolean isInterpreted, DropStep outputProjection) {
    this.isInterpreted = isInterpreted;
    this.routeNames = routeNames;
    this.outputProjection = outputProjection;
    timeoutNanos = steps.stream().mapToLong(Step::getTimeoutNanos).min().orElse(Long.MAX_VALUE);
    declarations = steps.stream().flatMap(step -> step.getStateDeclarations().stream()).toList();
    lookupTables =
        steps.stream()
            .filter(LookupStep.class::isInstance)
            .map(step -> ((LookupStep) step).handle())
            .toList();
    int windowIndex =
        IntStream.range(0, steps.size())
            .filter(i -> steps.get(i) instanceof WindowStep)
            .findFirst()
            .orElse(-1);
    window = windowIndex < 0 ? null : (WindowStep) steps.get(windowIndex);
    windowStage = windowIndex < 0 ? null : new Stage(steps.subList(0, windowIndex + 1));
    List<Step> finalSteps = new ArrayList<>(steps.subList(windowIndex + 1, steps.size()));
    if (window != null && window.timing().isSort()) {
      finalSteps.addFirst(new SortOrderStep(window.property()));
    }
    finalStage = new Stage(finalSteps);
  }

  @Override
  public Schema getOutputSchema() {
    return outputProjection.outputSchema();
  }

  @Override
  public List<String> getRouteNames() {
    return routeNames;
  }

  @Override
  public boolean isStateful() {
    return !declarations.isEmpty();
  }

  @Override
  public Map<String, String> getStateLayouts() {
    Map<String, String> layouts = new TreeMap<>();
    declarations.forEach(declaration -> layouts.put(declaration.name(), declaration.layout()));
    return layouts;
  }

  @Override
  public Set<String> getStateTableNames(long stateId) {
    return declarations.stream()
        .flatMap(declaration -> declaration.getTableNames(stateId).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public @Nullable WindowFormat getWindowFormat() {
    return window == null ? null : window.getFormat();
  }

  @Override
  public boolean evictExpired(StateContext state) {
    long evictedCount = 0;
    for (StateDeclaration declaration : declarations) {
      evictedCount += declaration.evictEntries(state, state.oldestPendingNanos());
    }
    return evictedCount > 0;
  }

  @Override
  public void finalizeExpiry(StateContext state, long openRevision, long nowNanos) {
    declarations.forEach(declaration -> declaration.advanceHorizon(state, openRevision, nowNanos));
  }

  @Override
  public boolean isInterpreted() {
    return isInterpreted;
  }

  @Override
  public Output process(Records input, @Nullable StateContext state) {
    return processRecords(input, state, true);
  }

  @Override
  public Output processWithoutSweep(Records input, StateContext state) {
    return processRecords(input, state, false);
  }

  private Output processRecords(Records input, @Nullable StateContext state, boolean runsSweep) {
    long evictionTimeNanos = state == null ? 0 : advanceEvictionTime(input.origin(), state);
    List<FailedRecords.Chunk> failures = new ArrayList<>(0);
    Records records = input;
    if (windowStage != null && window != null) {
      records =
          WindowNumbering.renumberWindows(
              input, runStage(windowStage, input, state, evictionTimeNanos, failures));
      if (runsSweep && input.getRowCount() > 0) {
        Records idle =
            window.emitIdleWindows(
                SweepRequest.fromInput(input, input.getRowCount() - 1, input.getRowCount()),
                Integer.MAX_VALUE,
                Objects.requireNonNull(state),
                evictionTimeNanos);
        records = RecordMerger.merge(List.of(records, idle));
      } else {
        window.finishBatch(Objects.requireNonNull(state));
      }
    }
    return createOutput(
        runStage(finalStage, records, state, evictionTimeNanos, failures), failures);
  }

  @Override
  public @Nullable Output flushWindows(FlushRequest request, StateContext state, int maxRowCount) {
    Records windows = window == null ? null : window.flushWindows(request, state, maxRowCount);
    return windows == null ? null : runFinalStage(windows, state, 0);
  }

  @Override
  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  @Override
  public boolean hasWindow() {
    return window != null;
  }

  @Override
  public boolean hasOpenWindows(StateContext state) {
    return window != null && window.declaration().openTable(state).getOpenKeyCount() > 0;
  }

  @Override
  public @Nullable Output emitIdleWindows(
      SweepRequest request, StateContext state, int maxKeyCount) {
    if (window == null) {
      return null;
    }
    long evictionTimeNanos = advanceEvictionTime(request.origin(), state);

    Records windows = window.emitIdleWindows(request, maxKeyCount, state, evictionTimeNanos);
    return windows.getRowCount() == 0 ? null : runFinalStage(windows, state, evictionTimeNanos);
  }

  List<TableCache.Handle> getLookupTables() {
    return lookupTables;
  }

  private Output runFinalStage(Records windows, StateContext state, long evictionTimeNanos) {
    List<FailedRecords.Chunk> failures = new ArrayList<>(0);
    return createOutput(
        runStage(finalStage, windows, state, evictionTimeNanos, failures), failures);
  }

  private static long advanceEvictionTime(Origin origin, StateContext state) {
    if (state.oldestPendingNanos() == 0) {
      return 0;
    }
    return ((PagedStateStore) state.store())
        .advanceEvictionTime(Math.min(origin.ingestTimeNanos(), state.oldestPendingNanos()));
  }

  private Records runStage(
      Stage stage,
      Records input,
      @Nullable StateContext state,
      long evictionTimeNanos,
      List<FailedRecords.Chunk> failures) {
    NavigableMap<Integer, String> errors = new TreeMap<>();
    Records output = stage.runSteps(input, state, evictionTimeNanos, errors);
    if (!errors.isEmpty()) {
      List<Field> fields = input.batch().schema().fields();
      boolean hasLateField = window != null && stage.equals(finalStage);
      Batch data =
          hasLateField
              ? input.batch().project(new Schema(fields.subList(0, fields.size() - 1)))
              : input.batch();
      failures.addAll(FailedRecords.createChunks(input.withBatch(data), errors));
    }
    return output;
  }

  private Output createOutput(Records records, List<FailedRecords.Chunk> failures) {
    byte[] routes = null;
    if (routeNames.size() > 1) {
      long[] indexes = ((LongColumn) records.batch().columns().getLast()).values();
      routes = new byte[records.getRowCount()];
      for (int row = 0; row < routes.length; row++) {
        routes[row] = (byte) indexes[row];
      }
    }
    return new Output(
        outputProjection.projectRecords(records),
        routes,
        failures.isEmpty() ? List.of() : new FailedRecords(failures));
  }
}

package dev.penstock.operator.step;

import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Intervals;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.KeyIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A junction as stages of steps. */
final class StepJunction implements Junction {
  private final @Nullable StepHolder holder;
  private final @Nullable WindowFormat windowFormat;
  private final OutputStage outputStage;
  private final List<StateDeclaration> declarations;
  private final List<Step> steps;
  private final List<TableCache.Handle> lookupTables;
  private final Function<HolderLogic, StepHolder> compiler;
  private final int windowIndex;
  private final long timeoutNanos;
  private final boolean isInterpreted;

  /** If there is more than one route, the last of {@code steps} appends the route column. */
  StepJunction(
      List<Step> steps,
      List<String> routeNames,
      boolean isInterpreted,
      DropStep outputProjection,
      Function<HolderLogic, StepHolder> compiler) {
    this.isInterpreted = isInterpreted;
    this.steps = steps;
    this.compiler = compiler;
    timeoutNanos = steps.stream().mapToLong(Step::getTimeoutNanos).min().orElse(Long.MAX_VALUE);
    declarations = steps.stream().flatMap(step -> step.getStateDeclarations().stream()).toList();
    lookupTables =
        steps.stream()
            .filter(LookupStep.class::isInstance)
            .map(step -> ((LookupStep) step).handle())
            .toList();
    windowIndex =
        IntStream.range(0, steps.size())
            .filter(i -> steps.get(i) instanceof WindowStep)
            .findFirst()
            .orElse(-1);
    List<Step> laterSteps = steps.subList(windowIndex + 1, steps.size());
    outputStage = new OutputStage(new Stage(laterSteps), routeNames, outputProjection);
    WindowStep window = windowIndex < 0 ? null : (WindowStep) steps.get(windowIndex);
    holder =
        window == null
            ? null
            : new StepHolder(
                new Stage(steps.subList(0, windowIndex + 1)), window, outputStage, compiler);
    windowFormat =
        window == null
            ? null
            : window.getFormat(
                laterSteps.stream().anyMatch(step -> !step.getStateDeclarations().isEmpty()));
  }

  @Override
  public Schema getOutputSchema() {
    return outputStage.projection().outputSchema();
  }

  @Override
  public List<String> getRouteNames() {
    return outputStage.routeNames();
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
  public Map<String, Function<Records, @Nullable KeyIndex>> getKeyReaders(long stateId) {
    Map<String, Function<Records, @Nullable KeyIndex>> readers = new TreeMap<>();
    boolean followsWindow = false;
    for (Step step : steps) {
      // The rows that a window or a sort emits have the fields of earlier records.
      Function<Records, @Nullable KeyIndex> reader =
          followsWindow && step instanceof DeduplicateStep ? _ -> null : step::readStateKeys;
      step.getStateDeclarations()
          .forEach(declaration -> readers.put(declaration.getTableName(stateId), reader));
      followsWindow |= step instanceof WindowStep;
    }
    return readers;
  }

  @Override
  public @Nullable WindowFormat getWindowFormat() {
    return windowFormat;
  }

  @Override
  public boolean evictExpired(StateContext state) {
    long evictedCount = 0;
    for (StateDeclaration declaration : declarations) {
      evictedCount += declaration.evictEntries(state, StateDeclaration.getOldestReadNanos(state));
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
    long evictionTimeNanos =
        state == null ? 0 : StateDeclaration.advanceEvictionTime(input.origin(), state);
    List<FailedRecords.Chunk> failures = new ArrayList<>(0);
    Output output =
        holder == null
            ? outputStage.createOutput(input, state, evictionTimeNanos, failures)
            : holder.emitWithSweep(
                input, Objects.requireNonNull(state), evictionTimeNanos, failures);
    return failures.isEmpty()
        ? output
        : new Output(output.records(), output.routes(), new FailedRecords(failures));
  }

  @Override
  public Junction reportIntervals(Consumer<Intervals> listener) {
    return new StepJunction(
        IntervalReportStep.insertReports(steps, listener),
        getRouteNames(),
        isInterpreted,
        outputStage.projection(),
        compiler);
  }

  @Override
  public Junction selectEarlierSteps() {
    Schema schema = ((WindowStep) steps.get(windowIndex)).layout().outputSchema();
    return new StepJunction(
        steps.subList(0, windowIndex + 1),
        getRouteNames().subList(0, 1),
        isInterpreted,
        DropStep.createProjection(schema, schema),
        compiler);
  }

  @Override
  public Junction selectLaterSteps() {
    return new StepJunction(
        steps.subList(windowIndex + 1, steps.size()),
        getRouteNames(),
        isInterpreted,
        outputStage.projection(),
        compiler);
  }

  @Override
  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  @Override
  public @Nullable StepHolder getHolder() {
    return holder;
  }

  List<TableCache.Handle> getLookupTables() {
    return lookupTables;
  }
}

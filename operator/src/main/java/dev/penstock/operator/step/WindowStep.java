package dev.penstock.operator.step;

import com.google.common.hash.Hashing;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.state.OpenWindowCounts;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StreamHistory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Event-time windows per key, a sort, which keeps each record in a window of its own, or a {@code
 * silence}. An entry's time is the ingest time of its latest record.
 *
 * @param logicHash identifies the junction's definition and the encoding of its windows
 * @param inheritsTable see {@link StateLineage#inheritsWindowTable}
 * @param followsFormerWindow see {@link StateLineage#followsFormerWindow}
 * @param keepsOnChange whether the step has {@code onChange: keep}
 */
record WindowStep(
    String property,
    StateDeclaration declaration,
    long logicHash,
    int timeIndex,
    DropStep keptFields,
    WindowTiming timing,
    WindowLayout layout,
    boolean inheritsTable,
    boolean followsFormerWindow,
    boolean keepsOnChange,
    HolderLogic logic)
    implements Step {

  /** {@code definition} is that of the whole junction. */
  static @Nullable Step parseWindow(
      Property property, Compilation compilation, JsonNode definition) {
    compilation.checkNames(
        property,
        "time",
        "size",
        "gap",
        "slide",
        "timeZone",
        "lateness",
        "idleTimeout",
        "maxClockSkew",
        "expireAfter",
        "correctFor",
        "onChange",
        "aggregates");
    return parseStep(property, compilation, definition, false);
  }

  static @Nullable Step parseSort(Property property, Compilation compilation, JsonNode definition) {
    compilation.checkNames(
        property, "time", "lateness", "idleTimeout", "maxClockSkew", "maxHoldTime", "expireAfter");
    return parseStep(property, compilation, definition, true);
  }

  static Step parseSilence(Property property, Compilation compilation, JsonNode definition) {
    compilation.checkNames(property, "after", "expireAfter");
    Schema inputSchema = compilation.getSchema();
    HolderLogic logic = new HolderLogic(definition, inputSchema, compilation.getVisibleSchema());
    WindowTiming timing = WindowTiming.parseSilence(property, compilation);
    return createStep(
        property,
        compilation,
        logic,
        "silence",
        -1,
        timing,
        WindowLayout.parseLayout(property, compilation, timing));
  }

  private static @Nullable Step parseStep(
      Property property, Compilation compilation, JsonNode definition, boolean isSort) {
    Schema inputSchema = compilation.getSchema();
    HolderLogic logic = new HolderLogic(definition, inputSchema, compilation.getVisibleSchema());
    int timeIndex = compilation.findField(property.getChild("time"));
    if (timeIndex >= 0 && inputSchema.getField(timeIndex).type() != FieldType.TIMESTAMP) {
      compilation.addProblem(
          property.getChild("time"),
          "Expected a timestamp field, found type "
              + inputSchema.getField(timeIndex).getTypeName());
    }
    WindowTiming timing =
        isSort
            ? WindowTiming.parseSort(property, compilation)
            : WindowTiming.parseWindow(property, compilation);
    WindowLayout layout = WindowLayout.parseLayout(property, compilation, timing);
    if (timeIndex < 0) {
      return null;
    }
    String stateName = (isSort ? "sort." : "window.") + inputSchema.getField(timeIndex).name();
    return createStep(property, compilation, logic, stateName, timeIndex, timing, layout);
  }

  private static Step createStep(
      Property property,
      Compilation compilation,
      HolderLogic logic,
      String stateName,
      int timeIndex,
      WindowTiming timing,
      WindowLayout layout) {
    String fields =
        Stream.concat(
                layout.recordSchema().fields().stream(),
                layout.aggregates().stream().map(Aggregate::field))
            .map(field -> field.name() + ":" + field.getTypeName())
            .collect(Collectors.joining(","));
    StateLineage.WindowEncoding inherited = compilation.getLineage().windowEncoding();
    return new WindowStep(
        property.path(),
        compilation.declareState(stateName, StateTable.WINDOW_LAYOUT, timing.expiryNanos()),
        inherited != null
            ? inherited.logicHash()
            : Hashing.sha256()
                .hashString(
                    JunctionParser.formatLogic(logic.definition()) + fields, StandardCharsets.UTF_8)
                .asLong(),
        timeIndex,
        DropStep.createProjection(logic.inputSchema(), layout.recordSchema()),
        timing,
        layout,
        !timing.isSort() && compilation.getLineage().inheritsWindowTable(),
        compilation.getLineage().followsFormerWindow(),
        parseOnChange(property.getChild("onChange"), timing, compilation),
        logic);
  }

  /**
   * Returns whether the value is {@code keep}, which is the default with {@code correctFor}, {@code
   * gap} and {@code silence}.
   */
  private static boolean parseOnChange(
      Property property, WindowTiming timing, Compilation compilation) {
    String value =
        property.isPresent() ? compilation.<String>collectProblems(property::getText) : null;
    if (value != null && !List.of("split", "keep").contains(value)) {
      compilation.addProblem(property, "Expected split or keep, found '" + value + "'");
    }
    if ("split".equals(value) && timing.hasCorrections()) {
      compilation.addProblem(
          property, "A window with correctFor is emitted whole, so it cannot have onChange: split");
    }
    return value == null
        ? timing.hasCorrections()
            || timing.isSilence()
            || timing.kind() == WindowTiming.Kind.SESSION
        : value.equals("keep");
  }

  Junction.WindowFormat getFormat(boolean hasLaterState) {
    return new Junction.WindowFormat(
        logicHash,
        layout.recordSchema().fields(),
        layout.aggregates().stream().map(Aggregate::field).toList(),
        keepsOnChange,
        hasLaterState);
  }

  @Override
  public List<StateDeclaration> getStateDeclarations() {
    return List.of(declaration);
  }

  /** Returns rows of {@link EmittedWindows}. */
  @Override
  public Records applyStep(Records input, Attempt attempt) {
    return timing.isSilence()
        ? new SilenceBatch(this, input, attempt).processRows()
        : new WindowBatch(this, input, attempt).processRows();
  }

  @Override
  public long getTimeoutNanos() {
    return Math.min(timing.idleNanos(), timing.maxHoldNanos());
  }

  /** Notes the time of an entry, before the step processes it. */
  void observeEntry(Origin origin, Junction.StateContext state) {
    if (timing.isSilence() && !state.inputPartitionIds().isEmpty()) {
      new InputOutages(this, state).observeEntry(origin, state.availability());
    }
  }

  /** Returns false for a window that neither this version of the step nor a stored one decodes. */
  boolean isEmittable(OpenWindow window, StreamHistory history) {
    return window.logicHash == logicHash || window.findClosedRange(history) != null;
  }

  /** Evicts expired keys, and emits the due and idle windows of up to {@code maxKeyCount} keys. */
  Records emitDueWindows(
      Holder.SweepRequest request,
      int maxKeyCount,
      Junction.StateContext state,
      long evictionTimeNanos) {
    if (timing.expiryNanos() != Long.MAX_VALUE) {
      declaration.evictEntries(state, request.rowCount(), evictionTimeNanos - timing.expiryNanos());
    }
    return new IdleSweep(
            this,
            timing.isSilence() ? SilenceBatch.widenSweep(this, state, request) : request,
            maxKeyCount,
            state,
            StreamHistory.read(state.store()))
        .emitWindows();
  }

  /** Makes the keys that a batch has deferred count towards the store's earliest due time. */
  void finishBatch(Junction.StateContext state) {
    declaration.openTable(state).finishBatch(state.inputPartitionIds());
  }

  /** Returns the revision under which a window or record from {@code arrivalRevision} leaves. */
  long getEmissionRevision(
      long arrivalRevision, StreamHistory history, Junction.StateContext state) {
    StreamHistory.ClosedRange range = history.findRange(arrivalRevision);
    if (range == null) {
      return state.streamRevision();
    }
    if (!timing.isSort()) {
      return range.lastRevision();
    }
    return arrivalRevision == OpenWindowCounts.UNKNOWN_REVISION
        ? history.getFirstRevision()
        : arrivalRevision;
  }
}

package dev.penstock.operator.step;

import com.google.common.hash.Hashing;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.state.StateTable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Event-time windows per key, or a sort, which keeps each record in a window of its own. An entry's
 * time is the ingest time of its latest record.
 *
 * @param logicHash identifies the junction's definition and the encoding of its windows
 * @param inheritsTable see {@link StateLineage#inheritsWindowTable}
 * @param followsFormerWindow see {@link StateLineage#followsFormerWindow}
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
    boolean followsFormerWindow)
    implements Step {

  private static final int MAX_FLUSH_SEGMENTS = 16;

  /** {@code definitionText} is a canonical form of all the junction's steps and routes. */
  static @Nullable Step parseWindow(
      Property property, Compilation compilation, String definitionText) {
    compilation.checkNames(
        property,
        "time",
        "size",
        "slide",
        "timeZone",
        "lateness",
        "idleTimeout",
        "maxClockSkew",
        "expireAfter",
        "aggregates");
    return parseStep(property, compilation, definitionText, false);
  }

  static @Nullable Step parseSort(
      Property property, Compilation compilation, String definitionText) {
    compilation.checkNames(
        property, "time", "lateness", "idleTimeout", "maxClockSkew", "expireAfter");
    return parseStep(property, compilation, definitionText, true);
  }

  private static @Nullable Step parseStep(
      Property property, Compilation compilation, String definitionText, boolean isSort) {
    Schema inputSchema = compilation.getSchema();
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
    WindowLayout layout = WindowLayout.parseLayout(property, compilation, isSort);
    if (timeIndex < 0) {
      return null;
    }
    String fields =
        Stream.concat(
                layout.recordSchema().fields().stream(),
                layout.aggregates().stream().map(Aggregate::field))
            .map(field -> field.name() + ":" + field.getTypeName())
            .collect(Collectors.joining(","));
    StateLineage.WindowEncoding inherited = compilation.getLineage().windowEncoding();
    return new WindowStep(
        property.path(),
        compilation.declareState(
            (isSort ? "sort." : "window.") + inputSchema.getField(timeIndex).name(),
            StateTable.WINDOW_LAYOUT,
            timing.expiryNanos()),
        inherited != null
            ? inherited.logicHash()
            : Hashing.sha256().hashString(definitionText + fields, StandardCharsets.UTF_8).asLong(),
        timeIndex,
        DropStep.createProjection(inputSchema, layout.recordSchema()),
        timing,
        layout,
        !isSort && compilation.getLineage().inheritsWindowTable(),
        compilation.getLineage().followsFormerWindow());
  }

  Junction.WindowFormat getFormat() {
    return new Junction.WindowFormat(
        logicHash,
        layout.recordSchema().fields(),
        layout.aggregates().stream().map(Aggregate::field).toList());
  }

  @Override
  public List<StateDeclaration> getStateDeclarations() {
    return List.of(declaration);
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    return new WindowBatch(this, input, attempt).processRows();
  }

  @Override
  public long getTimeoutNanos() {
    return timing.idleNanos();
  }

  /** Evicts expired keys, and emits the due and idle windows of up to {@code maxKeyCount} keys. */
  Records emitIdleWindows(
      Junction.SweepRequest request,
      int maxKeyCount,
      Junction.StateContext state,
      long evictionTimeNanos) {
    declaration
        .openTable(state)
        .evictEntries(request.rowCount(), evictionTimeNanos - timing.expiryNanos());
    return new IdleSweep(this, request, maxKeyCount, state).emitWindows();
  }

  /** Makes the keys that a batch has deferred count towards the store's earliest due time. */
  void finishBatch(Junction.StateContext state) {
    declaration.openTable(state).getDeferredKeys().finishBatch(state.inputPartitionIds());
  }

  /** Continues one scan for windows of earlier epochs. Returns null once the scan has ended. */
  @Nullable Records flushWindows(
      Junction.FlushRequest request, Junction.StateContext state, int maxRowCount) {
    Origin origin = request.origin();
    StateTable table = declaration.openTable(state);
    String scanName = origin.partitionId() + "/" + origin.revision();
    List<WindowLayout.Emission> emissions = new ArrayList<>();
    EmissionBudget budget = new EmissionBudget();
    WindowCloser closer = new WindowCloser(this, state, origin);
    long position = table.getScanPosition(scanName);
    for (int i = 0;
        i < MAX_FLUSH_SEGMENTS
            && position != StateTable.END
            && emissions.size() < maxRowCount
            && !budget.isExhausted();
        i++) {
      position =
          table.scanOpenEntries(
              position,
              address -> {
                KeyWindows entry = KeyWindows.readEntry(table, address, state);
                if (entry.singlePartition
                    && entry.partitionId != origin.partitionId()
                    && state.partitionEpochs() != null) {
                  return true;
                }
                byte[] key = table.copyKey(address);
                LongPredicate willScan =
                    id ->
                        id != origin.partitionId()
                            && closer.isLagging(id)
                            && !table.hasScanPassedKey(id + "/", key);
                if (!entry.singlePartition
                    && entry.emittedPartitionId != origin.partitionId()
                    && (willScan.test(entry.emittedPartitionId)
                        || (!entry.hasSource(id -> id == origin.partitionId())
                            && entry.hasSource(willScan)))) {
                  // The scan of the key's owner or source is still to come, and keeps the order.
                  return true;
                }
                boolean hasContinued =
                    entry.continueWindows(
                        state.epoch(),
                        window ->
                            window.logicHash == logicHash
                                && request.unaffectedPartitionIds().contains(window.partitionId));
                boolean isLeftToOwner =
                    entry.progress != null
                        && request.continuingPartitionIds().contains(entry.emittedPartitionId)
                        && !entry.singlePartition;
                if (isLeftToOwner) {
                  table.getDeferredKeys().addKey(entry.emittedPartitionId, key, entry.emittedNanos);
                }
                int[] remaining = {maxRowCount - emissions.size()};
                List<OpenWindow> windows =
                    splitWindows(
                        entry,
                        request.endsOrder(),
                        candidate ->
                            !isLeftToOwner
                                && candidate.epoch < state.epoch()
                                && remaining[0]-- > 0);
                if (hasContinued || !windows.isEmpty()) {
                  closer.recordEmission(entry, windows);
                  budget.chargeRewrite(entry.replaceEntry(table, address, layout.aggregates()));
                }
                for (OpenWindow window : windows) {
                  // The index orders a key's windows, and the rest matches them in a preview.
                  String suffix =
                      request.suffixPrefix()
                          + "/i"
                          + emissions.size()
                          + "/"
                          + Base64.getUrlEncoder().withoutPadding().encodeToString(key)
                          + "."
                          + window.epoch
                          + "."
                          + window.startNanos / 1_000_000;
                  budget.chargeWindow(window, key);
                  emissions.add(
                      new WindowLayout.Emission(
                          window, key, entry.fixedWidthKey, 0, suffix, false));
                }
                return remaining[0] > 0 && !budget.isExhausted();
              });
    }
    finishBatch(state);
    if (position == StateTable.END && emissions.isEmpty()) {
      table.setScanPosition(scanName, 0);
      return null;
    }
    table.setScanPosition(scanName, position);
    return takeRecords(origin, emissions, state);
  }

  /** Returns the rows of windows that their stored entries no longer have. */
  Records takeRecords(
      Origin origin, List<WindowLayout.Emission> emissions, Junction.StateContext state) {
    LargeFields largeFields = new LargeFields(declaration, state);
    largeFields.loadFields(emissions);
    largeFields.deleteFields(emissions);
    return layout.buildRecords(origin, emissions);
  }

  /** Removes the matching windows of this logic from {@code entry}. */
  private List<OpenWindow> splitWindows(
      KeyWindows entry, boolean endsOrder, Predicate<OpenWindow> predicate) {
    long splitUntilNanos = entry.splitUntilNanos;
    List<OpenWindow> removed =
        entry.splitWindows(
            window -> window.logicHash == logicHash && predicate.test(window), timing);
    if (endsOrder && timing.isSort()) {
      entry.splitUntilNanos = splitUntilNanos;
    }

    return removed;
  }
}

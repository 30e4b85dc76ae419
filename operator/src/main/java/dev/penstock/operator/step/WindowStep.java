package dev.penstock.operator.step;

import com.google.common.hash.Hashing;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.DeferredKeys;
import dev.penstock.operator.state.StateTable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tumbling event-time windows per key. An entry's time is the ingest time of its latest record.
 *
 * @param logicHash identifies the junction's definition and the encoding of its windows
 */
record WindowStep(
    String property,
    StateDeclaration declaration,
    long logicHash,
    int timeIndex,
    DropStep keptFields,
    Timing timing,
    WindowLayout layout)
    implements Step {
  private static final int MAX_LATENESS_RATIO = 1000;
  private static final int MAX_FLUSH_SEGMENTS = 16;
  private static final int MAX_DEFERRED_KEY_COUNT = 4096;

  /**
   * A sweep or a flush step leaves further windows to a later one once it has emitted this much.
   */
  private static final long MAX_EMITTED_BYTES = 2 << 20;

  record Timing(
      long sizeNanos, long latenessNanos, long idleNanos, long maxSkewNanos, long expiryNanos) {}

  /** {@code definitionText} is a canonical form of all the junction's steps and routes. */
  static @Nullable Step parseStep(
      Property property, Compilation compilation, String definitionText) {
    compilation.checkNames(
        property,
        "time",
        "size",
        "lateness",
        "idleTimeout",
        "maxClockSkew",
        "expireAfter",
        "aggregates");
    Schema inputSchema = compilation.getSchema();
    int timeIndex = compilation.findField(property.getChild("time"));
    if (timeIndex >= 0 && inputSchema.getField(timeIndex).type() != FieldType.TIMESTAMP) {
      compilation.addProblem(
          property.getChild("time"),
          "Expected a timestamp field, found type "
              + inputSchema.getField(timeIndex).getTypeName());
    }
    Timing timing = parseTiming(property, compilation);
    WindowLayout layout = WindowLayout.parseLayout(property, compilation);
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
            "window." + inputSchema.getField(timeIndex).name(),
            StateTable.WINDOW_LAYOUT,
            timing.expiryNanos()),
        inherited != null
            ? inherited.logicHash()
            : Hashing.sha256().hashString(definitionText + fields, StandardCharsets.UTF_8).asLong(),
        timeIndex,
        DropStep.createProjection(inputSchema, layout.recordSchema()),
        timing,
        layout);
  }

  private static Timing parseTiming(Property property, Compilation compilation) {
    long size = compilation.parseDuration(property.getChild("size")::getDurationNanos);
    Property latenessProperty = property.getChild("lateness");
    long lateness =
        latenessProperty.isPresent()
            ? compilation.parseDuration(latenessProperty::getNonNegativeNanos)
            : 0;
    if (size > 1 && Math.ceilDiv(lateness, size) > MAX_LATENESS_RATIO) {
      compilation.addProblem(
          latenessProperty, "Expected at most " + MAX_LATENESS_RATIO + " times 'size'");
    }
    long idle =
        compilation.parseDuration(() ->
            property
                .getChild("idleTimeout")
                .getDurationNanos(Math.max(2 * size + lateness, TimeUnit.MINUTES.toNanos(1))));
    long skew =
        compilation.parseDuration(
            () -> property.getChild("maxClockSkew").getDurationNanos(TimeUnit.MINUTES.toNanos(10)));
    long expiry =
        compilation.parseDuration(
            () -> property.getChild("expireAfter").getDurationNanos(TimeUnit.DAYS.toNanos(30)));
    return new Timing(size, lateness, idle, skew, Math.max(expiry, idle));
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

  /**
   * Sweeps a part of the table in proportion to {@code inputRowCount}, and emits the windows of
   * silent keys.
   *
   * @param originRow the row that the ids derive from, with {@code suffixPrefix}
   */
  Records emitIdleWindows(
      Origin origin,
      int originRow,
      String suffixPrefix,
      int inputRowCount,
      Junction.StateContext state,
      long evictionTimeNanos) {
    StateTable table = declaration.openTable(state);
    table.evictEntries(inputRowCount, evictionTimeNanos - timing.expiryNanos());
    List<WindowLayout.Emission> emissions = new ArrayList<>();
    long[] emittedBytes = {0};
    DeferredKeys deferred = table.getDeferredKeys();
    IntConsumer visitor =
        address -> {
          long silenceNanos = origin.ingestTimeNanos() - table.getTimeNanos(address);
          if (silenceNanos < timing.idleNanos() || emittedBytes[0] > MAX_EMITTED_BYTES) {
            return;
          }

          KeyWindows entry = KeyWindows.readEntry(table, address, state);
          // Another partition's clock proves less, because the key's own partition may only be
          // lagging.
          long provenSilenceNanos =
              Math.min(origin.ingestTimeNanos(), state.oldestPendingNanos())
                  - table.getTimeNanos(address);
          boolean isOwn = entry.partitionId == origin.partitionId();
          if (!isOwn && state.inputPartitionIds().contains(entry.partitionId)) {
            // Only the outputs of one partition are ordered.
            if (provenSilenceNanos >= timing.idleNanos()) {
              deferred.addKey(entry.partitionId, table.copyKey(address));
            }
          } else if (isOwn || provenSilenceNanos >= 2 * timing.idleNanos()) {
            byte[] key = table.copyKey(address);
            for (OpenWindow window :
                splitWindows(
                    table, address, entry, candidate -> candidate.epoch <= state.epoch())) {
              String suffix = suffixPrefix + "/i" + emissions.size();
              emittedBytes[0] += window.encodedFields.length + key.length;
              emissions.add(
                  new WindowLayout.Emission(
                      window, key, entry.fixedWidthKey, originRow, suffix, false));
            }
          }
        };
    deferred.clearIfStale(state.inputPartitionIds());
    for (int i = 0; i < MAX_DEFERRED_KEY_COUNT && emittedBytes[0] <= MAX_EMITTED_BYTES; i++) {
      byte[] key = deferred.pollKey(origin.partitionId());
      if (key == null) {
        break;
      }
      int address = table.findAddress(key);
      if (address != StateTable.ABSENT) {
        visitor.accept(address);
      }
    }
    table.sweepOpenEntries(inputRowCount, visitor);
    return layout.buildRecords(origin, emissions);
  }

  /** Continues one scan for windows of earlier epochs. Returns null once the scan has ended. */
  @Nullable Records flushWindows(
      Origin origin, String suffixPrefix, Junction.StateContext state, int maxRowCount) {
    StateTable table = declaration.openTable(state);
    String scanName = origin.partitionId() + "/" + origin.revision();
    List<WindowLayout.Emission> emissions = new ArrayList<>();
    long[] emittedBytes = {0};
    long position = table.getScanPosition(scanName);
    for (int i = 0;
        i < MAX_FLUSH_SEGMENTS
            && position != StateTable.END
            && emissions.size() < maxRowCount
            && emittedBytes[0] <= MAX_EMITTED_BYTES;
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
                int[] remaining = {maxRowCount - emissions.size()};
                for (OpenWindow window :
                    splitWindows(
                        table,
                        address,
                        entry,
                        candidate -> candidate.epoch < state.epoch() && remaining[0]-- > 0)) {
                  String suffix =
                      suffixPrefix
                          + "/"
                          + Base64.getUrlEncoder().withoutPadding().encodeToString(key)
                          + "."
                          + window.epoch
                          + "."
                          + window.startNanos / 1_000_000;
                  emittedBytes[0] += window.encodedFields.length + key.length;
                  emissions.add(
                      new WindowLayout.Emission(
                          window, key, entry.fixedWidthKey, 0, suffix, false));
                }
                return remaining[0] > 0 && emittedBytes[0] <= MAX_EMITTED_BYTES;
              });
    }
    if (position == StateTable.END && emissions.isEmpty()) {
      table.setScanPosition(scanName, 0);
      return null;
    }
    table.setScanPosition(scanName, position);
    return layout.buildRecords(origin, emissions);
  }

  /** Removes the matching windows of this logic from the stored entry. */
  private List<OpenWindow> splitWindows(
      StateTable table, int address, KeyWindows entry, Predicate<OpenWindow> predicate) {
    List<OpenWindow> removed =
        entry.splitWindows(window -> window.logicHash == logicHash && predicate.test(window));
    if (!removed.isEmpty()) {
      ByteWriter value = new ByteWriter(64);
      entry.writeEntry(value, new ByteWriter(0), layout.aggregates());
      table.replaceValue(address, value);
    }
    return removed;
  }
}

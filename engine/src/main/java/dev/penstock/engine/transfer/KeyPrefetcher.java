package dev.penstock.engine.transfer;

import dev.penstock.core.data.Records;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.protocol.RecordKeys;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.KeyIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the keys of each batch looked up before a junction whose state is still being copied reads
 * them.
 */
final class KeyPrefetcher {
  /** A lookup includes the keys of the following entries, so that a lagging lane catches up. */
  private static final int MAX_LOOKAHEAD_ROW_COUNT = 8192;

  private static final int MAX_LOOKUP_BYTES = 1 << 20;

  private record LookupKey(long partitionId, String tableName) {}

  /** The keys that one lane has asked for in one table, since it last had all of a batch's. */
  private static final class Lookup {
    final Set<ByteBuffer> keys = new HashSet<>();
    boolean isPending;
    boolean isConsumed;
  }

  private final StateImport stateImport;
  private final Runnable wakeLanes;
  private final Map<LookupKey, Lookup> lookups = new HashMap<>();

  KeyPrefetcher(StateImport stateImport, Runnable wakeLanes) {
    this.stateImport = stateImport;
    this.wakeLanes = wakeLanes;
  }

  /** See {@link StateHandover#prepareKeys}. */
  boolean prepareKeys(Program program, Records input, Supplier<List<FeedEntry>> entries) {
    if (stateImport.isComplete() || program.getNode().stateId() != stateImport.getStateId()) {
      return true;
    }
    boolean isEarly = !stateImport.isOpen();
    if (isEarly && (!stateImport.isOpenEarly() || program.getHolder() != null)) {
      return false;
    }
    RecordKeys recordKeys =
        isEarly ? RecordKeys.fromRecords(program.findStateKeyField(), input) : null;
    boolean isReady = true;
    for (var table :
        Objects.requireNonNull(program.getJunction())
            .getKeyReaders(stateImport.getStateId())
            .entrySet()) {
      // The remaining input of a parent can create any table, and can have the later entries' keys.
      if (isEarly || stateImport.getTableNames().contains(table.getKey())) {
        isReady &=
            prepareTable(
                table.getKey(), table.getValue(), input, recordKeys, isEarly ? List::of : entries);
      }
    }
    return isReady;
  }

  private boolean prepareTable(
      String tableName,
      Function<Records, @Nullable KeyIndex> keyReader,
      Records input,
      @Nullable RecordKeys recordKeys,
      Supplier<List<FeedEntry>> entries) {
    Lookup lookup =
        lookups.computeIfAbsent(
            new LookupKey(input.origin().partitionId(), tableName), _ -> new Lookup());
    KeyIndex keys = lookup.isPending ? null : keyReader.apply(input);
    if (keys == null) {
      // Records with unknown keys wait for the end of the scan.
      return false;
    }
    Predicate<byte[]> needsLookup = stateImport.createLookupTest(tableName);
    List<byte[]> absentKeys = streamKeys(keys).filter(needsLookup).toList();
    if (absentKeys.stream().map(ByteBuffer::wrap).allMatch(lookup.keys::contains)) {
      lookup.isConsumed = true;
      return true;
    }
    if (lookup.isConsumed) {
      lookup.keys.clear();
      lookup.isConsumed = false;
    }
    Stream<byte[]> laterKeys =
        listLaterRecords(entries.get()).stream()
            .flatMap(records -> Stream.ofNullable(keyReader.apply(records)))
            .flatMap(KeyPrefetcher::streamKeys)
            .filter(needsLookup);
    Iterator<byte[]> candidates = Stream.concat(absentKeys.stream(), laterKeys).iterator();
    List<byte[]> requestedKeys = new ArrayList<>();
    for (int sizeBytes = 0; sizeBytes < MAX_LOOKUP_BYTES && candidates.hasNext(); ) {
      byte[] key = candidates.next();
      if (lookup.keys.add(ByteBuffer.wrap(key))) {
        requestedKeys.add(key);
        sizeBytes += key.length;
      }
    }
    lookup.isPending = true;
    stateImport.fetchKeys(
        tableName,
        requestedKeys,
        recordKeys,
        () -> {
          lookup.isPending = false;
          wakeLanes.run();
        });
    return false;
  }

  /** These records have not passed the stateless nodes upstream, so their keys are only a guess. */
  private static List<Records> listLaterRecords(List<FeedEntry> entries) {
    List<Records> later = new ArrayList<>();
    for (FeedEntry first : entries) {
      int rowCount = 0;
      for (FeedEntry entry = first.findSmallSuccessor();
          entry != null && rowCount < MAX_LOOKAHEAD_ROW_COUNT / entries.size();
          entry = entry.findSmallSuccessor()) {
        Junction.Output output = entry.getRecords();
        rowCount += output == null ? 1 : output.records().getRowCount();
        if (output != null) {
          later.add(output.records());
        }
      }
    }
    return later;
  }

  private static Stream<byte[]> streamKeys(KeyIndex keys) {
    return IntStream.range(0, keys.getGroupCount()).mapToObj(keys::copyKey);
  }
}

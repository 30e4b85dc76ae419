package dev.penstock.operator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagedStateStoreTest {
  private static final int KEY_COUNT = 20_000;

  private final Random random = new Random(1);
  private final PagedStateStore primary = new PagedStateStore();
  private final Map<String, String> model = new HashMap<>();

  @Test
  void checkpointAndConcurrentDeltasRestoreTheStore() {
    writeRandomEntries(KEY_COUNT / 4);
    primary.drainDelta();
    PagedStateStore restored = new PagedStateStore();
    StateStore.CheckpointPass pass = primary.startCheckpoint(false);
    for (byte[] step = pass.readNext(2000); step != null; step = pass.readNext(2000)) {
      assertThat(step.length).isLessThan(4000);
      restored.applyDelta(step);
      writeRandomEntries(30);
      restored.applyDelta(primary.drainDelta());
    }
    assertThat(readEntries(primary)).isEqualTo(model);
    assertThat(readEntries(restored)).isEqualTo(model);
    assertThat(restored.getSizeBytes()).isEqualTo(primary.getSizeBytes());
    assertThat(restored.drainDelta()).isEmpty();
  }

  @Test
  void anyTwoConsecutivePassesRestoreTheStoreDespiteUndoneWrites() {
    writeRandomEntries(KEY_COUNT);
    primary.drainDelta();
    PagedStateStore older = new PagedStateStore();
    for (int passIndex = 0; passIndex < 8; passIndex++) {
      PagedStateStore newer = new PagedStateStore();
      StateStore.CheckpointPass pass = primary.startCheckpoint(passIndex != 3);
      for (byte[] step = pass.readNext(4000); step != null; step = pass.readNext(4000)) {
        writeAndUndoEntries(100);
        writeRandomEntries(30);
        for (byte[] delta : List.of(step, primary.drainDelta())) {
          older.applyDelta(delta);
          newer.applyDelta(delta);
        }
      }
      if (passIndex > 0) {
        assertThat(readEntries(older)).isEqualTo(model);
      }
      older = newer;
    }
  }

  @Test
  void aStoreThatIsAlwaysClosedKeepsATableOfMediumSizeOutsideTheHeap() {
    PagedStateStore store = new PagedStateStore(true);
    writeRandomEntries(KEY_COUNT);
    store.applyDelta(primary.drainDelta());
    EntryPages pages = store.openTable("table").getActive().pages;

    assertThat(store.getMemoryBytes()).isBetween(512L << 10, 4L << 20);
    assertThat(pages.getPage(pages.getLastAddress()).byteArray()).isNull();
    assertThat(readEntries(store)).isEqualTo(model);
    store.close();
  }

  @Test
  void incrementalPassCopiesOnlyIdleKeys() {
    writeRandomEntries(1000);
    assertThat(IntStream.range(0, 4).mapToLong(_ -> copyStore(true).getKeyCount()))
        .containsExactly(0L, (long) model.size(), 0L, (long) model.size());
  }

  @Test
  void compactsAMostlyFreeTableDuringWritesAndACheckpoint() {
    writeRandomEntries(4 * KEY_COUNT);
    copyStore(false);
    long fullBytes = primary.getMemoryBytes();
    assertThat(primary.needsCompaction()).isFalse();
    long cutoffNanos = Long.MAX_VALUE / 10 * 9;
    primary.openTable("table").evictEntries(100 * KEY_COUNT, cutoffNanos);
    primary.openTable("table").evictEntries(100 * KEY_COUNT, cutoffNanos);
    model.keySet().retainAll(readEntries(primary).keySet());
    primary.drainDelta();

    PagedStateStore restored = new PagedStateStore();
    StateStore.CheckpointPass pass = primary.startCheckpoint(false);
    int stepCount = 0;
    for (byte[] step = pass.readNext(2000); step != null; step = pass.readNext(2000)) {
      restored.applyDelta(step);
      if (primary.needsCompaction()) {
        primary.compactTables();
        stepCount++;
        writeAndUndoEntries(20);
        writeRandomEntries(20);
        restored.applyDelta(primary.drainDelta());
      }
    }
    assertThat(stepCount).isGreaterThan(1);
    assertThat(primary.getMemoryBytes()).isLessThan(fullBytes / 2);
    assertThat(readEntries(primary)).isNotEmpty().isEqualTo(model);
    assertThat(readEntries(restored)).isEqualTo(model);
  }

  @Test
  void reusesThePagesOfAClosedStore() {
    writeRandomEntries(KEY_COUNT);
    ByteWriter value = new ByteWriter(0);
    value.writeLong(-1);
    TableLookup lookup =
        new TableLookup(primary.openTable("large"), createKeys(IntStream.range(0, 400_000)));
    IntStream.range(0, 400_000).forEach(group -> lookup.putEntry(group, 1, value));
    for (int i = 0; i < 4; i++) {
      PagedStateStore copy = copyStore(false);
      assertThat(copy.getSizeBytes()).isEqualTo(primary.getSizeBytes());
      StateStore.CheckpointPass pass = copy.startCheckpoint(false);
      copy.retainTables(Set.of("table"));
      assertThat(readEntries(copy)).isEqualTo(model);
      copy.close();
      assertThat(pass.readNext(100)).isNull();
    }
  }

  @Test
  void directoryHoldsMoreEqualHashesThanASegmentHasSlots() {
    HashDirectory directory = new HashDirectory(false);
    IntStream.rangeClosed(1, 3000).forEach(address -> directory.insertAddress(-7, address));
    IntStream.rangeClosed(1, 2999).forEach(address -> directory.removeAddress(-7, address));
    assertThat(directory.findCandidate(-7)).isEqualTo(3000);
    assertThat(directory.copySlots(Integer.toUnsignedLong(-7))).hasSize(1);
    assertThat(directory.copySlots(Integer.toUnsignedLong(-6))).isEmpty();
  }

  @Test
  void replicatesDroppedTables() {
    writeRandomEntries(100);
    PagedStateStore follower = new PagedStateStore();
    follower.applyDelta(primary.drainDelta());
    assertThat(follower.getKeyCount()).isEqualTo(model.size());
    primary.retainTables(Set.of("other"));
    follower.applyDelta(primary.drainDelta());
    assertThat(follower.getKeyCount()).isZero();
    assertThatThrownBy(() -> follower.applyDelta(new byte[] {9})).hasMessageContaining("version=9");
  }

  private PagedStateStore copyStore(boolean isIncremental) {
    PagedStateStore copy = new PagedStateStore();
    StateStore.CheckpointPass pass = primary.startCheckpoint(isIncremental);
    for (byte[] step = pass.readNext(4000); step != null; step = pass.readNext(4000)) {
      copy.applyDelta(step);
    }
    return copy;
  }

  private void writeAndUndoEntries(int count) {
    Map<String, String> previous = new HashMap<>(model);
    assertThatThrownBy(() ->
            primary.runWithUndoLog(
                new UndoLog(count),
                () -> {
                  writeRandomEntries(count);
                  throw new IllegalStateException("aborted");
                }))
        .hasMessage("aborted");
    model.clear();
    model.putAll(previous);
  }

  private void writeRandomEntries(int count) {
    StateTable table = primary.openTable("table");
    for (int i = 0; i < count; i++) {
      int keyIndex = random.nextInt(KEY_COUNT);
      String key = "key" + keyIndex;
      TableLookup lookup = new TableLookup(table, createKeys(IntStream.of(keyIndex)));
      int address = lookup.getAddress(0);
      assertThat(address != StateTable.ABSENT).isEqualTo(model.containsKey(key));
      if (address != StateTable.ABSENT && random.nextBoolean()) {
        table.deleteEntry(address);
        model.remove(key);
      } else {
        String text = Integer.toString(i).repeat(random.nextInt(20) == 0 ? 200 : random.nextInt(8));
        ByteWriter value = new ByteWriter(0);
        value.writeSizedBytes(text.getBytes(StandardCharsets.UTF_8), 0, text.length());
        long timeNanos =
            Math.max(
                random.nextLong(),
                address == StateTable.ABSENT ? Long.MIN_VALUE : table.getTimeNanos(address));
        lookup.putEntry(0, timeNanos, value);
        model.put(key, timeNanos + text);
      }
    }
  }

  private static Map<String, String> readEntries(PagedStateStore store) {
    StateTable table = store.openTable("table");
    Map<String, String> entries = new HashMap<>();
    TableLookup lookup = new TableLookup(table, createKeys(IntStream.range(0, KEY_COUNT)));
    for (int group = 0; group < KEY_COUNT; group++) {
      int address = lookup.getAddress(group);
      if (address != StateTable.ABSENT) {
        byte[] value = new ByteReader(table.readValue(address), 0).readSizedBytes();
        entries.put(
            new String(table.copyKey(address), StandardCharsets.UTF_8),
            table.getTimeNanos(address) + new String(value, StandardCharsets.UTF_8));
      }
    }
    assertThat(store.getKeyCount()).isEqualTo(entries.size());
    return entries;
  }

  private static KeyIndex createKeys(IntStream indexes) {
    List<String> keys = indexes.mapToObj(index -> "key" + index).toList();
    ColumnBuilder column = new ColumnBuilder(FieldType.STRING, keys.size());
    keys.forEach(column::appendValue);
    return new KeyIndex(column.build(), keys.size());
  }
}

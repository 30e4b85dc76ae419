package dev.penstock.server.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.KeyPartitioning;
import dev.penstock.operator.state.OpenWindowCounts;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.Spill;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StateTransfer;
import dev.penstock.operator.state.TableLookup;
import dev.penstock.operator.state.UndoLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares stores that spill to files at random moments with one that stays in memory. */
final class SpilledStoreTest {
  private static final String TABLE_NAME = "1/window/" + StateTable.WINDOW_LAYOUT;
  private static final int KEY_COUNT = 3000;
  private static final int STEP_COUNT = 400;
  private static final KeyIndex ALL_KEYS = createKeys(IntStream.range(0, KEY_COUNT));

  private record Entry(long timeNanos, boolean isOpen, String value) {}

  private final PagedStateStore expected = new PagedStateStore();
  private final Random random = new Random();
  private @TempDir Path directory;
  private FileStateDisk disk;
  private int spillCount;

  private final class Replica {
    final PagedStateStore store = new PagedStateStore(true);
    private @Nullable Spill unwritten;

    void changeLayout() throws IOException {
      int choice = random.nextInt(20);
      if (choice < 2 && unwritten == null) {
        unwritten = store.startSpill(disk, () -> {}, 0);
      } else if (choice < 6 && unwritten != null) {
        unwritten.writeEntries();
        unwritten = null;
        spillCount++;
      } else if (choice < 9) {
        var _ = store.releaseCache();
      } else if (choice < 11) {
        store.dropRedundantSpills();
      } else if (choice < 15) {
        store.compactTables();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void primariesStandbysCheckpointsAndTransfersEqualAStoreInMemory(long seed) throws IOException {
    random.setSeed(seed);
    disk = new FileStateDisk(directory.resolve("state"), 1 << 20, 16 << 10);
    Replica primary = new Replica();
    Replica standby = new Replica();
    // Each has the log from the start of one of the last two passes.
    Replica older = new Replica();
    Replica newer = new Replica();
    StateStore.CheckpointPass pass = primary.store.startCheckpoint(false);
    int passCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      List<byte[]> deltas = new ArrayList<>(List.of(updateEntries(primary.store, step)));
      byte[] page = pass.readNext(random.nextInt(100, 30_000));
      if (page != null) {
        deltas.add(page);
      }
      for (Replica replica : List.of(standby, older, newer)) {
        deltas.forEach(replica.store::applyDelta);
        replica.changeLayout();
      }
      primary.changeLayout();
      assertEqualCounts(primary.store);
      assertEqualCounts(standby.store);
      if (page == null) {
        assertEqualEntries(older.store);
        older.store.close();
        older = newer;
        newer = new Replica();
        boolean isFailover = random.nextInt(4) == 0;
        if (isFailover) {
          Replica deposed = primary;
          primary = standby;
          standby = deposed;
        }
        pass = primary.store.startCheckpoint(!isFailover);
        passCount++;
      }
      if (step % 40 == 39) {
        assertThat(listOpenKeys(standby.store)).isEqualTo(listOpenKeys(expected));
        assertEqualEntries(transferEntries(primary.store));
      }
    }
    assertEqualEntries(primary.store);
    assertEqualEntries(standby.store);
    assertFullEviction(primary.store);
    assertThat(passCount).isGreaterThan(10);
    assertThat(spillCount).isGreaterThan(30);
    List.of(primary, standby, older, newer).forEach(replica -> replica.store.close());
    FileStateDiskTest.waitUntilDeleted(disk, directory.resolve("state"));
  }

  /** Makes the same random change in {@code store} and {@link #expected}, and returns its delta. */
  @Test
  void dividesABatchBeforeItLoadsManyLargeValues() throws IOException {
    disk = new FileStateDisk(directory.resolve("state"), 1 << 20, 16 << 10);
    PagedStateStore store = new PagedStateStore(true);
    StateTable table = store.openTable("1/state.last/string");
    KeyIndex keys = createKeys(IntStream.range(0, 40));
    ByteWriter value = new ByteWriter(1 << 20);
    value.writeBytes(new byte[1 << 20], 0, 1 << 20);
    TableLookup writer = new TableLookup(table, keys);
    IntStream.range(0, 40).forEach(group -> writer.putEntry(group, 1, value));
    store.drainDelta();
    store.startSpill(disk, () -> {}, 0).writeEntries();
    assertThat(store.releaseCache()).isTrue();

    IntFunction<Integer> readFirstKey =
        keyCount ->
            BatchLimit.runLimited(
                BatchLimit.DEFAULT,
                () ->
                    new TableLookup(
                            table,
                            createKeys(IntStream.range(0, keyCount)),
                            BatchLimit::checkLoadedBytes)
                        .getAddress(0));
    assertThatThrownBy(() -> readFirstKey.apply(40))
        .isInstanceOf(BatchLimit.ExceededException.class);
    assertThat(table.getValueLength(readFirstKey.apply(5))).isEqualTo(1 << 20);
    store.close();
  }

  private byte[] updateEntries(PagedStateStore store, int step) {
    long seed = random.nextLong();
    int choice = random.nextInt(20);
    if (choice < 3) {
      UndoLog undoLog = new UndoLog(0);
      var _ =
          store.runWithUndoLog(
              undoLog,
              () -> {
                writeBatch(store, seed, step);
                return store.openTable(TABLE_NAME).evictEntries(4000, step);
              });
      undoLog.rollBack();
      store.drainDelta();
      return new byte[0];
    }
    if (choice < 5) {
      Map<String, Entry> unexpired = listUnexpiredEntries(step - 40);
      store.openTable(TABLE_NAME).evictEntries(4000, step - 40);
      // Which entries one sweep reaches depends on where they are stored.
      byte[] delta = store.drainDelta();
      expected.applyDelta(delta);
      assertThat(listUnexpiredEntries(step - 40)).isEqualTo(unexpired);
      return delta;
    }
    assertThat(writeBatch(store, seed, step)).isEqualTo(writeBatch(expected, seed, step));
    expected.drainDelta();
    return store.drainDelta();
  }

  /** Puts and deletes skewed keys, and returns the entries that they had. */
  private static List<@Nullable Entry> writeBatch(
      PagedStateStore store, long seed, long timeNanos) {
    Random batch = new Random(seed);
    StateTable table = store.openTable(TABLE_NAME);
    KeyIndex keys =
        createKeys(
            IntStream.range(0, 300).map(_ -> (int) (KEY_COUNT * Math.pow(batch.nextDouble(), 3))));
    TableLookup lookup = new TableLookup(table, keys);
    List<@Nullable Entry> previous = new ArrayList<>();
    for (int group = 0; group < keys.getGroupCount(); group++) {
      int address = lookup.getAddress(group);
      previous.add(address == StateTable.ABSENT ? null : readEntry(table, address));
      int choice = batch.nextInt(5);
      if (choice == 0 && address != StateTable.ABSENT) {
        table.deleteEntry(address);
      } else if (choice > 1) {
        ByteWriter value = new ByteWriter(0);
        value.writeByte(OpenWindowCounts.VERSION_WITHOUT_REVISIONS);
        value.writeByte(batch.nextInt(2));
        IntStream.range(0, batch.nextInt(3)).forEach(_ -> value.writeLong(batch.nextLong()));
        lookup.putEntry(group, timeNanos, value);
      }
    }
    return previous;
  }

  private PagedStateStore transferEntries(PagedStateStore source) {
    PagedStateStore target = new PagedStateStore();
    KeyPartitioning partitioning =
        new KeyPartitioning(2, new Field("key", FieldType.STRING, false));
    for (var position = StateTransfer.ScanPosition.START; position != null; ) {
      StateTransfer.ScanPage page =
          StateTransfer.scanEntries(
              source, (_, _, _) -> null, position, partitioning, random.nextInt(1000, 50_000));
      page.deltas().forEach(delta -> StateTransfer.addEntries(target, delta));
      position = page.nextPosition();
    }
    return target;
  }

  private void assertFullEviction(PagedStateStore store) {
    for (int i = 0; i < 100; i++) {
      store.openTable(TABLE_NAME).evictEntries(KEY_COUNT, STEP_COUNT / 2);
    }
    assertThat(readEntries(store)).isEqualTo(listUnexpiredEntries(STEP_COUNT / 2));
  }

  private void assertEqualCounts(PagedStateStore store) {
    assertThat(
            List.of(
                store.getKeyCount(),
                store.getSizeBytes(),
                store.openTable(TABLE_NAME).getOpenKeyCount()))
        .containsExactly(
            expected.getKeyCount(),
            expected.getSizeBytes(),
            expected.openTable(TABLE_NAME).getOpenKeyCount());
  }

  private void assertEqualEntries(PagedStateStore store) {
    assertEqualCounts(store);
    assertThat(readEntries(store)).isEqualTo(readEntries(expected));
  }

  private Map<String, Entry> listUnexpiredEntries(long cutoffNanos) {
    Map<String, Entry> entries = readEntries(expected);
    entries.values().removeIf(entry -> entry.timeNanos < cutoffNanos && !entry.isOpen);
    return entries;
  }

  private static Set<String> listOpenKeys(PagedStateStore store) {
    StateTable table = store.openTable(TABLE_NAME);
    Set<String> keys = new HashSet<>();
    for (int i = 0; i < 40; i++) {
      table.scanOpenEntries(address -> {
        keys.add(new String(table.copyKey(address), UTF_8));
        return true;
      });
    }
    return keys;
  }

  private static Map<String, Entry> readEntries(PagedStateStore store) {
    StateTable table = store.openTable(TABLE_NAME);
    TableLookup lookup = new TableLookup(table, ALL_KEYS);
    Map<String, Entry> entries = new HashMap<>();
    for (int group = 0; group < KEY_COUNT; group++) {
      int address = lookup.getAddress(group);
      if (address != StateTable.ABSENT) {
        entries.put(new String(table.copyKey(address), UTF_8), readEntry(table, address));
      }
    }
    return entries;
  }

  private static Entry readEntry(StateTable table, int address) {
    byte[] value = table.readValue(address);
    return new Entry(
        table.getTimeNanos(address),
        value[1] != 0,
        HexFormat.of().formatHex(value, 0, table.getValueLength(address)));
  }

  private static KeyIndex createKeys(IntStream indexes) {
    List<String> keys = indexes.mapToObj(index -> "key" + index).toList();
    ColumnBuilder column = new ColumnBuilder(FieldType.STRING, keys.size());
    keys.forEach(column::appendValue);
    return new KeyIndex(column.build(), keys.size());
  }
}

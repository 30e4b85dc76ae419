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
    StateStore.CheckpointPass pass = primary.startCheckpoint();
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
  void directoryHoldsMoreEqualHashesThanASegmentHasSlots() {
    HashDirectory directory = new HashDirectory();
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

  private void writeRandomEntries(int count) {
    StateTable table = primary.openTable("table");
    for (int i = 0; i < count; i++) {
      int keyIndex = random.nextInt(KEY_COUNT);
      String key = "key" + keyIndex;
      KeyIndex keys = createKeys(IntStream.of(keyIndex));
      int address = table.findAddresses(keys)[0];
      assertThat(address != StateTable.ABSENT).isEqualTo(model.containsKey(key));
      if (address != StateTable.ABSENT && random.nextBoolean()) {
        table.deleteEntry(address);
        model.remove(key);
      } else {
        String text = Integer.toString(i).repeat(random.nextInt(20) == 0 ? 200 : random.nextInt(8));
        ByteWriter value = new ByteWriter(0);
        value.writeSizedBytes(text.getBytes(StandardCharsets.UTF_8), 0, text.length());
        long timeNanos = random.nextLong();
        table.putEntry(address, keys, 0, timeNanos, value);
        model.put(key, timeNanos + text);
      }
    }
  }

  private static Map<String, String> readEntries(PagedStateStore store) {
    StateTable table = store.openTable("table");
    Map<String, String> entries = new HashMap<>();
    for (int address : table.findAddresses(createKeys(IntStream.range(0, KEY_COUNT)))) {
      if (address != StateTable.ABSENT) {
        byte[] value =
            new ByteReader(table.getPage(address), table.getValueOffset(address)).readSizedBytes();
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

package dev.penstock.operator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Column;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.LongColumn;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StateTransferTest {
  private static final String TABLE = "7/state.total/int";
  private static final String HORIZON = TABLE + StateTable.HORIZON_SUFFIX;
  private static final int KEY_COUNT = 50_000;

  private final PagedStateStore parent = new PagedStateStore();
  private final PagedStateStore child = new PagedStateStore();

  @Test
  void copiesExactlyTheKeysOfOnePartitionAndKeepsNewerValues() {
    Column keys = new LongColumn(LongStream.range(0, KEY_COUNT).toArray(), null);
    int[] ownKeys =
        IntStream.range(0, KEY_COUNT)
            .filter(key -> Keys.selectPartition(keys, key, 3) == 1)
            .toArray();
    IntStream.range(0, KEY_COUNT).forEach(key -> putEntry(parent, TABLE, key, 10, 1));
    putEntry(child, TABLE, ownKeys[0], 5, 1);

    int pageCount = 0;
    for (StateTransfer.ScanPosition position = StateTransfer.ScanPosition.START;
        position != null;
        pageCount++) {
      StateTransfer.Page page =
          StateTransfer.scanEntries(parent, position, new KeyPartitioning(3, true), 1);
      addPage(page);
      position = page.nextPosition();
    }

    assertThat(pageCount).isGreaterThan(1);
    assertThat(child.getKeyCount()).isEqualTo(ownKeys.length);
    assertThat(IntStream.of(ownKeys).skip(1).mapToLong(key -> getTimeNanos(TABLE, key)))
        .containsOnly(10L);
    assertThat(getTimeNanos(TABLE, ownKeys[0])).isEqualTo(5);
    PagedStateStore follower = new PagedStateStore();
    follower.applyDelta(child.drainDelta());
    assertThat(follower.getKeyCount()).isEqualTo(ownKeys.length);
  }

  @Test
  void answersALargeLookupInPartsWithTheLatestHorizon() {
    ByteWriter keys = new ByteWriter(64);
    for (int key = 0; key < 4; key++) {
      putEntry(parent, TABLE, key, 10, 1 << 20);
      keys.writeSizedBytes(encodeKey(key), 0, Long.BYTES);
    }
    putEntry(parent, HORIZON, 0, 8, 1);
    putEntry(child, HORIZON, 0, 7, 1);

    StateTransfer.Page page = StateTransfer.findEntries(parent, keys.toByteArray());
    addPage(page);

    assertThat(page.keyBytes()).isEqualTo(keys.getLength() / 2);
    assertThat(child.openTable(TABLE).getKeyCount()).isEqualTo(2);
    assertThat(getTimeNanos(HORIZON, 0)).isEqualTo(8);
  }

  private void addPage(StateTransfer.Page page) {
    StateTransfer.addEntries(child, page.delta(), (_, _, value) -> value);
  }

  private long getTimeNanos(String tableName, long key) {
    StateTable table = child.openTable(tableName);
    return table.getTimeNanos(table.findAddress(encodeKey(key)));
  }

  private static void putEntry(
      PagedStateStore store, String tableName, long key, long timeNanos, int valueLength) {
    ByteWriter value = new ByteWriter(valueLength);
    value.writeBytes(new byte[valueLength], 0, valueLength);
    store.openTable(tableName).putEntry(StateTable.ABSENT, encodeKey(key), timeNanos, value);
  }

  private static byte[] encodeKey(long key) {
    ByteWriter bytes = new ByteWriter(Long.BYTES);
    bytes.writeLong(key);
    return bytes.toByteArray();
  }
}

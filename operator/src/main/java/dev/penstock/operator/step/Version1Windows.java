package dev.penstock.operator.step;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.OpenWindowCounts;
import dev.penstock.operator.state.StateTable;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link KeyWindows} that releases before 0.4.0 have stored. Their windows and held
 * records have no id, so each gets one from a hash of its table, its key and its index.
 */
final class Version1Windows {
  private static final int FIXED_WIDTH_FLAG = 1;
  private static final int PROGRESS_FLAG = 4;
  private static final int OWNER_FLAG = 16;
  private static final int STATE_ID_FLAG = 32;
  private static final int REFERENCE_FLAG = 64;

  private Version1Windows() {}

  /** Reads the value at {@code address} from {@code input}, which is after its version. */
  static KeyWindows readEntry(
      ByteReader input,
      @Nullable WindowStep step,
      StateTable table,
      int address,
      Junction.StateContext state) {
    KeyWindows entry = new KeyWindows();
    int windowCount = input.readLength();
    int flags = input.readByte();
    entry.fixedWidthKey = (flags & FIXED_WIDTH_FLAG) != 0;
    entry.watermarkNanos = input.readLong();
    entry.splitUntilNanos = input.readLong();
    entry.partitionId = input.readVarint();
    entry.inputChangeCount = 0;
    for (int index = 0; index < windowCount; index++) {
      OpenWindow window = readWindow(input);
      window.partitionId = entry.partitionId;
      window.idSuffix = createIdSuffix(table, address, index, state);
      window.arrivalNanos = table.getTimeNanos(address);
      entry.windows.add(window);
    }
    if ((flags & PROGRESS_FLAG) != 0) {
      entry.progress = KeyProgress.readProgress(input);
      entry.windows.forEach(window -> window.dueNanos = input.readVarint());
    }
    if ((flags & OWNER_FLAG) != 0) {
      input.skipBytes(2 * Long.BYTES);
    }
    if ((flags & STATE_ID_FLAG) != 0) {
      entry.stateId = input.readLong();
    }
    if ((flags & REFERENCE_FLAG) != 0) {
      for (OpenWindow window : entry.windows) {
        long id = input.readVarint();
        window.fieldsReference = id == 0 ? null : new LargeFields.Reference(id, input.readLength());
      }
    }
    if (step != null && step.timing().isSort()) {
      numberCopies(entry, step, table.copyKey(address), state);
    }
    return entry;
  }

  /**
   * The suffixes that distinguished the copies of a record were not stored. So the held records
   * with one point time get {@code /c1}, {@code /c2} and so on, which keeps them apart in line
   * protocol.
   */
  private static void numberCopies(
      KeyWindows entry, WindowStep step, byte[] key, Junction.StateContext state) {
    LargeFields largeFields = new LargeFields(step.declaration(), state);
    Map<Long, Integer> nextNumbersBySortTime = new HashMap<>();
    Map<Long, Integer> nextNumbersByFirstTime = new HashMap<>();
    for (OpenWindow held : entry.windows) {
      long firstNanos =
          held.logicHash == step.logicHash()
              ? step.layout().readFirstTimestamp(largeFields.loadFields(held, key), held.startNanos)
              : held.startNanos;
      int number =
          Math.max(
              nextNumbersBySortTime.getOrDefault(held.startNanos, 0),
              nextNumbersByFirstTime.getOrDefault(firstNanos, 0));
      nextNumbersBySortTime.put(held.startNanos, number + 1);
      nextNumbersByFirstTime.put(firstNanos, number + 1);
      if (number > 0) {
        held.idSuffix =
            Bytes.concat(held.idSuffix, ("/c" + number).getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  private static OpenWindow readWindow(ByteReader input) {
    long logicHash = input.readLong();
    long _ = input.readVarint(); // The epoch.
    OpenWindow window =
        new OpenWindow(
            logicHash, OpenWindowCounts.UNKNOWN_REVISION, input.readLong(), input.readLong());
    window.partial = input.readByte() != 0;
    window.recordCount = input.readVarint();
    window.encodedFields = input.readSizedBytes();
    window.encodedAggregates = input.readSizedBytes();
    return window;
  }

  private static byte[] createIdSuffix(
      StateTable table, int address, int index, Junction.StateContext state) {
    HashCode hash =
        Hashing.murmur3_128()
            .newHasher()
            .putLong(state.streamPartitionId())
            .putInt(index)
            .putString(table.getName(), StandardCharsets.UTF_8)
            .putBytes(table.copyKey(address))
            .hash();
    return ("/h" + Records.WINDOW_SEPARATOR + hash).getBytes(StandardCharsets.UTF_8);
  }
}

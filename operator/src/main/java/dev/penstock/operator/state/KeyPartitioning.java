package dev.penstock.operator.state;

import com.google.common.math.IntMath;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Assigns the entries of state tables to a junction's logs, as a stream assigns their records to
 * its partitions.
 *
 * @param keyField the records' key; of several keys, any one, since they then hash alike
 */
public record KeyPartitioning(int logCount, Field keyField) {
  /** The log index of an entry that no record of this partitioning can use. */
  public static final int NO_LOG = -1;

  private static final Pattern LAYOUT_FIELD =
      Pattern.compile("(?:.*/|, )([^:/]*): (\\w+)", Pattern.DOTALL);

  /** Returns whether {@link #createSelector} can parse a table name that contains {@code name}. */
  public static boolean isSupportedName(String name) {
    return !name.contains(":") && !name.contains("/");
  }

  /** Returns the function from a key of the table to its log's index, or to {@link #NO_LOG}. */
  public ToIntFunction<byte[]> createSelector(String tableName) {
    String stateName = tableName.substring(tableName.indexOf('/') + 1);
    if (stateName.startsWith("state.")
        || (stateName.startsWith("resample/") && !stateName.endsWith(StateTable.HISTORY_SUFFIX))
        || stateName.endsWith("/" + StateTable.WINDOW_LAYOUT)) {
      return key -> selectLog(key, 0, key.length);
    }
    if (StateTable.hasWindowPages(tableName)) {
      return key -> selectLog(key, 0, key.length - Long.BYTES);
    }
    if (!stateName.startsWith("deduplicate")) {
      return _ -> NO_LOG;
    }
    if (logCount == 1) {
      return _ -> 0;
    }
    boolean isHistory = tableName.endsWith(StateTable.HISTORY_SUFFIX);
    List<FieldType> earlierTypes = new ArrayList<>();
    for (MatchResult field : LAYOUT_FIELD.matcher(stateName).results().toList()) {
      FieldType type = FieldType.valueOf(field.group(2).toUpperCase(Locale.ROOT));
      if (field.group(1).equals(keyField.name()) && type == keyField.type()) {
        return key -> selectByField(key, isHistory, earlierTypes);
      }
      earlierTypes.add(type);
    }
    return _ -> NO_LOG;
  }

  /** Returns the indexes of the logs that can have keys of log {@code index} of {@code other}. */
  public List<Integer> listOverlappingLogs(KeyPartitioning other, int index) {
    int divisor = IntMath.gcd(logCount, other.logCount);
    return IntStream.range(0, logCount)
        .filter(own -> own % divisor == index % divisor)
        .boxed()
        .toList();
  }

  /**
   * The key of a {@code deduplicate} is its fields' values. Its history puts three varints first.
   */
  private int selectByField(byte[] key, boolean isHistory, List<FieldType> earlierTypes) {
    ByteReader input = new ByteReader(key, 0);
    for (int i = 0; isHistory && i < 3; i++) {
      input.readVarint();
    }
    for (FieldType type : earlierTypes) {
      if (input.readByte() != 0) {
        input.skipBytes(readValueLength(input, type));
      }
    }
    if (input.readByte() == 0) {
      return NO_LOG;
    }
    int length = readValueLength(input, keyField.type());
    return selectLog(key, input.getPosition(), length);
  }

  private static int readValueLength(ByteReader input, FieldType type) {
    return type.isVariableLength() ? input.readLength() : Long.BYTES;
  }

  private int selectLog(byte[] data, int offset, int length) {
    long hash =
        !keyField.type().isVariableLength() && length == Long.BYTES
            ? Keys.hashValue(ByteReader.readLong(data, offset))
            : Keys.hashBytes(data, offset, offset + length);
    return (int) Long.remainderUnsigned(hash, logCount);
  }
}

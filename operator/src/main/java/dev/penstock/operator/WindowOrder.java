package dev.penstock.operator;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Records;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.regex.Pattern;

/**
 * Restores the order of windows that were emitted together and have taken different paths. They
 * share an origin row, so only their id suffixes tell their order: {@code /w0}, {@code /w1}, and
 * then {@code /i0}, {@code /i1}. These numbers restart with each copy of the record, and the
 * suffixes of a diamond's copies have no order. So a junction gives a window that would sort too
 * early a higher <em>round</em>, {@code /o1}, which takes precedence.
 */
public final class WindowOrder {
  private static final Pattern WINDOW = Pattern.compile("[wi][0-9]+");
  private static final Pattern COPY = Pattern.compile("[0-9]+");
  private static final Pattern ROUND = Pattern.compile("o[0-9]+");

  /** Copies, then windows that a record closes, then those of a sweep; each by its number. */
  private static final Comparator<String> SEGMENT_ORDER =
      Comparator.<String>comparingInt(segment -> "wi".indexOf(segment.charAt(0)))
          .thenComparingInt(String::length)
          .thenComparing(Comparator.naturalOrder());

  private static final Comparator<Key> KEY_ORDER =
      Comparator.comparingInt(Key::round)
          .thenComparing(Key::segments, (a, b) -> Arrays.compare(a, b, SEGMENT_ORDER));

  private static final Comparator<Window> WINDOW_ORDER =
      Comparator.comparing(Window::key, KEY_ORDER).thenComparingInt(Window::row);

  /**
   * What a suffix tells about a window's order.
   *
   * @param segments those that number windows, and the copies of an {@code explode} before them;
   *     empty unless the suffix is a window's
   */
  @SuppressWarnings("ArrayRecordComponent") // Only KEY_ORDER compares keys.
  private record Key(int round, String[] segments) {}

  private record Window(int row, Key key) {}

  private WindowOrder() {}

  /**
   * Returns the {@code windows} that a junction has emitted for {@code input}, with the rounds that
   * make their suffixes increase within each origin row.
   */
  public static Records addRounds(Records input, Records windows) {
    BytesColumn suffixes = windows.suffixes();
    if (suffixes == null || input.suffixes() == null) {
      return windows;
    }
    int[] originRows = windows.originRows();
    Map<Integer, Integer> roundsByRow = new HashMap<>();
    Key previous = null;
    for (int row = 1; row < windows.getRowCount(); row++) {
      if (originRows[row] != originRows[row - 1]) {
        previous = null;
        continue;
      }
      previous = previous != null ? previous : parseKey(suffixes.getString(row - 1));
      Key key = parseKey(suffixes.getString(row));
      if (key.segments.length == 0) {
        // A merge does not move a late record.
        continue;
      }
      if (KEY_ORDER.compare(key, previous) <= 0) {
        boolean fitsRound = KEY_ORDER.compare(new Key(previous.round, key.segments), previous) > 0;
        key = new Key(previous.round + (fitsRound ? 0 : 1), key.segments);
        roundsByRow.put(row, key.round);
      }
      previous = key;
    }
    return roundsByRow.isEmpty() ? windows : appendRounds(windows, suffixes, roundsByRow);
  }

  private static Records appendRounds(
      Records windows, BytesColumn suffixes, Map<Integer, Integer> roundsByRow) {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    int[] offsets = new int[windows.getRowCount() + 1];
    for (int row = 0; row < windows.getRowCount(); row++) {
      data.write(suffixes.data(), suffixes.offsets()[row], suffixes.getLength(row));
      if (roundsByRow.containsKey(row)) {
        data.writeBytes(("/o" + roundsByRow.get(row)).getBytes(StandardCharsets.UTF_8));
      }
      offsets[row + 1] = data.size();
    }
    return new Records(
        windows.origin(),
        windows.batch(),
        windows.originRows(),
        windows.keys(),
        new BytesColumn(offsets, data.toByteArray(), null));
  }

  /** Compares two rows of one origin row. A row that is no window precedes every window. */
  public static int compareRows(Records left, int leftRow, Records right, int rightRow) {
    return KEY_ORDER.compare(parseKey(left, leftRow), parseKey(right, rightRow));
  }

  private static Key parseKey(Records records, int row) {
    BytesColumn suffixes = records.suffixes();
    return parseKey(suffixes == null ? "" : suffixes.getString(row));
  }

  /** Returns false if no row is a window. It may return true for others. */
  public static boolean mayHaveWindows(Records records) {
    BytesColumn suffixes = records.suffixes();
    return suffixes != null && mayHaveWindows(suffixes, records.getRowCount());
  }

  /** Returns false if no suffix belongs to a window. It may return true for others. */
  static boolean mayHaveWindows(BytesColumn suffixes, int rowCount) {
    byte[] data = suffixes.data();
    for (int i = suffixes.offsets()[0]; i + 2 < suffixes.offsets()[rowCount]; i++) {
      if (data[i] == '/'
          && (data[i + 1] == 'w' || data[i + 1] == 'i')
          && Character.isDigit(data[i + 2])) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reorders the windows among {@code order[from..to)}, which are rows of one origin row, grouped
   * by their part. Each part's windows keep their order, and other rows keep their indexes.
   */
  static void interleaveRows(int[] order, int from, int to, int[] partOfRow, BytesColumn suffixes) {
    List<Integer> indexes = new ArrayList<>();
    Map<Integer, ArrayDeque<Window>> windowsByPart = new HashMap<>();
    for (int index = from; index < to; index++) {
      int row = order[index];
      Key key = parseKey(suffixes.getString(row));
      if (key.segments.length > 0) {
        indexes.add(index);
        windowsByPart
            .computeIfAbsent(partOfRow[row], _ -> new ArrayDeque<>())
            .add(new Window(row, key));
      }
    }
    PriorityQueue<ArrayDeque<Window>> parts =
        new PriorityQueue<>(Comparator.comparing(ArrayDeque::getFirst, WINDOW_ORDER));
    parts.addAll(windowsByPart.values());
    for (int index : indexes) {
      ArrayDeque<Window> part = parts.remove();
      order[index] = part.remove().row;
      if (!part.isEmpty()) {
        parts.add(part);
      }
    }
  }

  private static Key parseKey(String suffix) {
    List<String> segments = new ArrayList<>();
    int length = 0;
    int round = 0;
    for (String segment : suffix.split("/", -1)) {
      if (WINDOW.matcher(segment).matches()) {
        if (segment.charAt(0) == 'i') {
          // A sweep follows all copies of the record, and only borrows the suffix of the last.
          segments.subList(length, segments.size()).clear();
        }
        segments.add(segment);
        length = segments.size();
      } else if (COPY.matcher(segment).matches()) {
        segments.add(segment);
      } else if (ROUND.matcher(segment).matches()) {
        round = Integer.parseInt(segment.substring(1));
      }
    }
    return new Key(round, segments.subList(0, length).toArray(String[]::new));
  }
}

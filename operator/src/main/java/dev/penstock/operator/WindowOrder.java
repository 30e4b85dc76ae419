package dev.penstock.operator;

import dev.penstock.core.data.BytesColumn;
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
 * then {@code /i0}, {@code /i1}.
 */
final class WindowOrder {
  private static final Pattern WINDOW = Pattern.compile("[wi][0-9]+");
  private static final Pattern COPY = Pattern.compile("[0-9]+");

  /** Copies, then windows that a record closes, then those of a sweep; each by its number. */
  private static final Comparator<String> SEGMENT_ORDER =
      Comparator.<String>comparingInt(segment -> "wi".indexOf(segment.charAt(0)))
          .thenComparingInt(String::length)
          .thenComparing(Comparator.naturalOrder());

  private static final Comparator<Window> WINDOW_ORDER =
      Comparator.comparing(Window::key, (a, b) -> Arrays.compare(a, b, SEGMENT_ORDER))
          .thenComparingInt(Window::row);

  private record Window(int row, String[] key) {}

  private WindowOrder() {}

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
      String[] key = parseKey(suffixes.getString(row));
      if (key.length > 0) {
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

  /**
   * Returns the segments that number windows, and the copies of an {@code explode} before them.
   * Empty unless the suffix is a window's.
   */
  private static String[] parseKey(String suffix) {
    List<String> segments = new ArrayList<>();
    int length = 0;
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
      }
    }
    return segments.subList(0, length).toArray(String[]::new);
  }
}

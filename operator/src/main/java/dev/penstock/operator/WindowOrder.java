package dev.penstock.operator;

import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Records;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Restores the order of rows that share an origin row and have taken different paths, by their id
 * suffixes: the copies {@code /0}, {@code /1} of an {@code explode}, and the records {@code /m0},
 * {@code /m1} of a replayed message. Backlogs from before release 0.4.0 also have such windows:
 * {@code /w0}, {@code /w1}, and then {@code /i0}, {@code /i1}.
 */
public final class WindowOrder {
  private static final Pattern WINDOW = Pattern.compile("[wi][0-9]+");
  private static final Pattern COPY = Pattern.compile("m?[0-9]+");

  /** Copies, then windows that a record closes, then those of a sweep; each by its number. */
  private static final Comparator<String> SEGMENT_ORDER =
      Comparator.<String>comparingInt(segment -> "wi".indexOf(segment.charAt(0)))
          .thenComparingInt(String::length)
          .thenComparing(Comparator.naturalOrder());

  private static final Comparator<Iterable<String>> KEY_ORDER =
      Comparators.lexicographical(SEGMENT_ORDER);

  private static final Comparator<NumberedRow> ROW_ORDER =
      Comparator.comparing(NumberedRow::key, KEY_ORDER).thenComparingInt(NumberedRow::row);

  private static final int COST_PER_ROW = 500;

  /** A row, its index in the merged order, and the segments of its suffix that order it. */
  private record NumberedRow(int index, int row, List<String> key) {}

  /**
   * The segments of an id suffix that tell a row's order.
   *
   * @param windowKey those that number windows, and the copies before them; empty unless the row is
   *     a window
   * @param copyKey those that number the copies after that
   */
  private record SuffixKeys(List<String> windowKey, List<String> copyKey) {}

  /** The rows of parts that have no copy in common. */
  private static final class DisjointCopies {
    final List<NumberedRow> rows = new ArrayList<>();
    private final Set<List<String>> keys = new HashSet<>();
    private final Set<List<String>> prefixes = new HashSet<>();

    /**
     * Adds {@code part} and returns true, unless one of its copies equals, contains or is part of
     * another.
     */
    boolean tryAddPart(List<NumberedRow> part) {
      for (NumberedRow row : part) {
        WorkMeter.chargeCost(COST_PER_ROW);
        if (prefixes.contains(row.key) || listPrefixes(row.key).anyMatch(keys::contains)) {
          return false;
        }
      }
      for (NumberedRow row : part) {
        keys.add(row.key);
        listPrefixes(row.key).forEach(prefixes::add);
      }
      rows.addAll(part);
      return true;
    }

    private static Stream<List<String>> listPrefixes(List<String> key) {
      return IntStream.rangeClosed(1, key.size()).mapToObj(length -> key.subList(0, length));
    }
  }

  private WindowOrder() {}

  /**
   * Returns whether the suffixes of two rows first differ in the number of a window, and {@code
   * row} has the lower one.
   */
  public static boolean precedesRow(Records records, int row, Records others, int otherRow) {
    if (records.suffixes() == null || others.suffixes() == null) {
      return false;
    }
    String suffix = records.suffixes().getString(row) + "/";
    String other = others.suffixes().getString(otherRow) + "/";
    int start = Strings.commonPrefix(suffix, other).lastIndexOf('/') + 1;
    if (start == suffix.length() || start == other.length()) {
      return false;
    }
    String segment = suffix.substring(start, suffix.indexOf('/', start));
    String otherSegment = other.substring(start, other.indexOf('/', start));
    return WINDOW.matcher(segment).matches()
        && WINDOW.matcher(otherSegment).matches()
        && SEGMENT_ORDER.compare(segment, otherSegment) < 0;
  }

  /** Returns false if no suffix belongs to a window or a copy. It may return true for others. */
  static boolean mayHaveNumbers(BytesColumn suffixes, int rowCount) {
    byte[] data = suffixes.data();
    int end = suffixes.offsets()[rowCount];
    for (int i = suffixes.offsets()[0]; i + 1 < end; i++) {
      int numberIndex =
          data[i + 1] == 'w' || data[i + 1] == 'i' || data[i + 1] == 'm' ? i + 2 : i + 1;
      if (data[i] == '/' && numberIndex < end && Character.isDigit(data[numberIndex])) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reorders the windows, and then the copies, among {@code order[from..to)}, which are rows of one
   * origin row, grouped by their part. Each part's rows keep their order, and other rows keep their
   * indexes.
   */
  static void interleaveRows(int[] order, int from, int to, int[] partOfRow, BytesColumn suffixes) {
    WorkMeter.chargeCost((long) COST_PER_ROW * (to - from));
    Map<Integer, SuffixKeys> keysByRow = new HashMap<>();
    List<NumberedRow> windows = new ArrayList<>();
    for (int index = from; index < to; index++) {
      SuffixKeys keys = parseKeys(suffixes.getString(order[index]));
      keysByRow.put(order[index], keys);
      if (!keys.windowKey.isEmpty()) {
        windows.add(new NumberedRow(index, order[index], keys.windowKey));
      }
    }
    mergeParts(order, windows, partOfRow);
    Map<List<String>, List<NumberedRow>> copiesByWindow = new HashMap<>();
    for (int index = from; index < to; index++) {
      SuffixKeys keys = Objects.requireNonNull(keysByRow.get(order[index]));
      if (!keys.copyKey.isEmpty()) {
        copiesByWindow
            .computeIfAbsent(keys.windowKey, _ -> new ArrayList<>())
            .add(new NumberedRow(index, order[index], keys.copyKey));
      }
    }
    copiesByWindow.values().forEach(copies -> mergeCopies(order, copies, partOfRow));
  }

  /**
   * Merges the parts that have divided the copies among them. A part that repeats one keeps its
   * indexes.
   */
  private static void mergeCopies(int[] order, List<NumberedRow> copies, int[] partOfRow) {
    List<DisjointCopies> groups = new ArrayList<>();
    for (List<NumberedRow> part : groupByPart(copies, partOfRow)) {
      if (groups.stream().noneMatch(group -> group.tryAddPart(part))) {
        groups.add(new DisjointCopies());
        groups.getLast().tryAddPart(part);
      }
    }
    groups.forEach(group -> mergeParts(order, group.rows, partOfRow));
  }

  /** Puts {@code rows} at the same set of indexes, in the order of their keys. */
  private static void mergeParts(int[] order, List<NumberedRow> rows, int[] partOfRow) {
    Iterator<NumberedRow> merged =
        Iterables.mergeSorted(groupByPart(rows, partOfRow), ROW_ORDER).iterator();
    rows.stream()
        .mapToInt(NumberedRow::index)
        .sorted()
        .forEach(index -> order[index] = merged.next().row);
  }

  private static Collection<List<NumberedRow>> groupByPart(
      List<NumberedRow> rows, int[] partOfRow) {
    return rows.stream()
        .collect(
            Collectors.groupingBy(row -> partOfRow[row.row], TreeMap::new, Collectors.toList()))
        .values();
  }

  private static SuffixKeys parseKeys(String suffix) {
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
    return new SuffixKeys(segments.subList(0, length), segments.subList(length, segments.size()));
  }
}

package dev.penstock.server.state;

import java.util.List;
import java.util.function.Predicate;

/**
 * The runs of a map for the positions {@code [start, end)}, which are all in one index.
 *
 * @param runs newest first
 */
record HashRange(long start, long end, List<SortedRun> runs) {
  /** A merge includes an older run if that is at most this many times the newer ones. */
  private static final int SIZE_RATIO = 2;

  HashRange withRuns(List<SortedRun> newRuns) {
    return new HashRange(start, end, List.copyOf(newRuns));
  }

  /** Returns the newest runs up to the last one that is not much larger than those before it. */
  List<SortedRun> selectMergedRuns() {
    int count = 2;
    long entryCount = 0;
    long sizeBytes = 0;
    for (int i = 0; i < runs.size(); i++) {
      SortedRun run = runs.get(i);
      // Deletions are small, and their merge releases much.
      if (run.entryCount <= SIZE_RATIO * entryCount || run.sizeBytes <= SIZE_RATIO * sizeBytes) {
        count = i + 1;
      }
      entryCount += run.entryCount;
      sizeBytes += run.sizeBytes;
    }
    return runs.subList(0, count);
  }

  /**
   * Visits the newest entry or deletion of each key from position {@code from} on, in order.
   * Returns false as soon as {@code visitor} does.
   */
  boolean visitEntries(long from, int readAheadBytes, Predicate<RunCursor> visitor) {
    RunCursor[] cursors = new RunCursor[runs.size()];
    for (int i = 0; i < cursors.length; i++) {
      cursors[i] = new RunCursor(runs.get(i), readAheadBytes);
      cursors[i].seekPosition(Math.max(from, start));
    }
    while (cursors.length > 0) {
      RunCursor first = cursors[0];
      for (int i = 1; i < cursors.length; i++) {
        int order = cursors[i].compareKeys(first);
        if (order < 0) {
          first = cursors[i];
        } else if (order == 0 && first.position != Long.MAX_VALUE) {
          cursors[i].advance();
        }
      }
      if (first.position == Long.MAX_VALUE) {
        break;
      }
      if (!visitor.test(first)) {
        return false;
      }
      first.advance();
    }
    return true;
  }
}

package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.operator.state.KeyIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the rows of {@link EmittedWindows} into few runs of one revision each. */
final class RevisionRuns {
  private record Run(long revision, IntStream.Builder rows) {}

  private RevisionRuns() {}

  /** Returns the revision of a run that {@link #divideRows} has returned. */
  static long getRevision(Records run) {
    return getRevisions(run)[0];
  }

  /** Returns runs that are not empty, and that keep the order of each key's rows. */
  static List<Records> divideRows(Records emitted) {
    int rowCount = emitted.getRowCount();
    long[] revisions = getRevisions(emitted);
    if (rowCount == 0) {
      return List.of();
    }
    if (Arrays.stream(revisions, 0, rowCount).allMatch(revision -> revision == revisions[0])) {
      return List.of(emitted);
    }
    KeyIndex keys = new KeyIndex(emitted.keys(), rowCount);
    int[] lastRunIndexes = new int[keys.getGroupCount()];
    List<Run> runs = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int index = lastRunIndexes[keys.getGroup(row)];
      while (index < runs.size() && runs.get(index).revision != revisions[row]) {
        index++;
      }
      if (index == runs.size()) {
        runs.add(new Run(revisions[row], IntStream.builder()));
      }
      runs.get(index).rows.add(row);
      lastRunIndexes[keys.getGroup(row)] = index;
    }
    return runs.stream()
        .map(run -> run.rows.build().toArray())
        .map(rows -> emitted.selectRows(rows, rows.length))
        .toList();
  }

  private static long[] getRevisions(Records emitted) {
    return ((LongColumn) emitted.batch().columns().get(EmittedWindows.REVISION)).values();
  }
}

package dev.penstock.operator.step;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.operator.WindowOrder;
import dev.penstock.operator.state.KeyIndex;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives ascending ids to the windows that a diamond's copies of one record close. Each copy numbers
 * its windows from 0, and a merge orders windows by their numbers.
 */
final class WindowNumbering {
  /** The input's suffix, the window's number and its {@link SourceSuffix}. */
  private static final Pattern WINDOW = Pattern.compile("(.*)/w([0-9]+)((?:/s[0-9a-z]+)*)");

  private WindowNumbering() {}

  /**
   * A window that would not follow the previous one of its record and key continues that one's id.
   */
  static Records renumberWindows(Records input, Records windows) {
    if (!hasCopies(input) || !hasCopies(windows)) {
      return windows;
    }
    int[] originRows = windows.originRows();
    KeyIndex keys = new KeyIndex(windows.keys(), windows.getRowCount());
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, windows.getRowCount());
    Matcher previous = null;
    for (int row = 0; row < windows.getRowCount(); row++) {
      if (row > 0
          && (originRows[row] != originRows[row - 1]
              || keys.getGroup(row) != keys.getGroup(row - 1))) {
        previous = null;
      }
      String suffix = Rows.getSuffix(windows, row);
      Matcher window = WINDOW.matcher(suffix);
      if (window.matches()) {
        if (previous != null && !WindowOrder.followsWindow(suffix, previous.group())) {
          suffix =
              previous.group(1)
                  + "/w"
                  + (Integer.parseInt(previous.group(2)) + 1)
                  + window.group(3);
          var _ = window.reset(suffix).matches();
        }
        previous = window;
      }
      suffixes.appendValue(suffix);
    }
    return new Records(
        windows.origin(),
        windows.batch(),
        originRows,
        windows.keys(),
        (BytesColumn) suffixes.build());
  }

  private static boolean hasCopies(Records records) {
    int[] originRows = records.originRows();
    for (int row = 1; records.suffixes() != null && row < records.getRowCount(); row++) {
      if (originRows[row] == originRows[row - 1]) {
        return true;
      }
    }
    return false;
  }
}

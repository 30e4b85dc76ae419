package dev.penstock.operator.step;

import dev.penstock.operator.expression.AllocationBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores runs of a sort's held records in {@link LargeFields}, so that a batch decodes and rewrites
 * only the oldest and the newest records of a key. One {@link OpenWindow} stands for each run in
 * the key's entry. It spans their times, and has their revision and their earliest arrival.
 */
final class RecordPages {
  /** The number of records in a page, and of the elements at each end that stay in the entry. */
  private static final int PAGE_RECORD_COUNT = 128;

  /** {@code heldBytes} is the sum of {@link WindowCloser#getHeldBytes}. */
  record Summary(int recordCount, long heldBytes) {}

  private final LargeFields largeFields;
  private final byte[] key;
  private final List<OpenWindow> loadedPages = new ArrayList<>(0);

  RecordPages(LargeFields largeFields, byte[] key) {
    this.largeFields = largeFields;
    this.key = key;
  }

  /** Returns the records of {@code page}. The entry that is written next must contain them. */
  List<OpenWindow> loadRecords(OpenWindow page) {
    AllocationBudget.chargeBytes(page.getFieldBytes());
    loadedPages.add(page);
    return KeyWindowsCodec.decodeRecords(largeFields.loadFields(page, key));
  }

  void deleteLoadedPages() {
    loadedPages.forEach(page -> largeFields.deleteFields(page, key));
    loadedPages.clear();
  }

  /**
   * Replaces runs of the entry's records by pages. Call it after {@link LargeFields#storeFields}.
   */
  static void storePages(KeyWindows entry, LargeFields largeFields, byte[] key) {
    List<OpenWindow> windows = entry.windows;
    // A page's id exceeds those of its records, so that no later record gets one of them.
    long lastId = LargeFields.findLastId(entry);
    int start = PAGE_RECORD_COUNT;
    for (int i = start; i < windows.size() - PAGE_RECORD_COUNT; i++) {
      OpenWindow record = windows.get(i);
      if (record.page != null || record.isReleased || record.dueNanos != 0) {
        start = i + 1;
      } else if (record.streamRevision != windows.get(start).streamRevision
          || record.logicHash != windows.get(start).logicHash) {
        start = i;
      } else if (i + 1 - start == PAGE_RECORD_COUNT) {
        List<OpenWindow> run = windows.subList(start, i + 1);
        OpenWindow page = createPage(run);
        largeFields.storeFields(page, key, ++lastId);
        run.clear();
        windows.add(start, page);
        entry.hiddenRecordCount += PAGE_RECORD_COUNT - 1;
        i = start++;
      }
    }
  }

  private static OpenWindow createPage(List<OpenWindow> records) {
    OpenWindow first = records.getFirst();
    OpenWindow page =
        new OpenWindow(
            first.logicHash, first.streamRevision, first.startNanos, records.getLast().endNanos);
    page.page =
        new Summary(records.size(), records.stream().mapToLong(WindowCloser::getHeldBytes).sum());
    page.arrivalNanos =
        records.stream().mapToLong(record -> record.arrivalNanos).min().orElseThrow();
    page.encodedFields = KeyWindowsCodec.encodeRecords(records);
    return page;
  }
}

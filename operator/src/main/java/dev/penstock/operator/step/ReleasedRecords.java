package dev.penstock.operator.step;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StreamHistory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Stores the records that a sort has released, but whose outputs do not fit in the call. They
 * precede their key's held records, and leave in the next call that visits the key.
 */
final class ReleasedRecords {
  /** An earlier arrival than any other, so that a window downstream still waits for the record. */
  private static final long ARRIVAL_NANOS = 1;

  private ReleasedRecords() {}

  /** Stores {@code rows} of {@link EmittedWindows}, and defers their keys to the next sweep. */
  static void storeRows(Records rows, WindowStep step, Junction.StateContext state) {
    StateTable table = step.declaration().openTable(state);
    StreamHistory history = StreamHistory.read(state.store());
    KeyIndex keys = new KeyIndex(rows.keys(), rows.getRowCount());
    List<List<OpenWindow>> recordsByGroup = new ArrayList<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (keys.getGroup(row) == recordsByGroup.size()) {
        recordsByGroup.add(new ArrayList<>());
      }
      recordsByGroup.get(keys.getGroup(row)).add(createRecord(rows, row, step, history));
    }
    for (int group = 0; group < recordsByGroup.size(); group++) {
      byte[] key = keys.copyKey(group);
      int address = table.findAddress(key);
      KeyWindows entry = KeyWindowsCodec.readEntry(step, table, address, state);
      entry.windows.addAll(0, recordsByGroup.get(group));
      new LargeFields(step.declaration(), state).storeFields(entry, key);
      KeyWindowsCodec.replaceEntry(entry, step, table, address);
      table.getDeferredKeys().addKey(entry.partitionId, key, ARRIVAL_NANOS);
    }
    step.finishBatch(state);
  }

  private static OpenWindow createRecord(
      Records rows, int row, WindowStep step, StreamHistory history) {
    Provenance provenance = Objects.requireNonNull(rows.provenance());
    long revision = getValue(rows, EmittedWindows.REVISION, row);
    long timeNanos = getValue(rows, EmittedWindows.START, row);
    StreamHistory.ClosedRange range = history.findRange(revision);
    OpenWindow record =
        new OpenWindow(
            range == null ? step.logicHash() : range.logicHash(),
            revision,
            timeNanos,
            timeNanos + 1);
    record.isReleased = true;
    record.isReordered = getValue(rows, EmittedWindows.LATE, row) != 0;
    record.isPartialRecord = provenance.isPartial(row);
    record.laggingInputNanos = provenance.getLaggingInputNanos(row);
    record.partitionId = rows.getPartitionId(row);
    record.recordNumber = rows.getRecordNumber(row);
    record.idSuffix = rows.getSuffix(row).getBytes(StandardCharsets.UTF_8);
    record.recordRevision = rows.getRevision(row);
    record.arrivalNanos = ARRIVAL_NANOS;
    BytesColumn fields = (BytesColumn) rows.batch().columns().get(EmittedWindows.FIELDS);
    record.encodedFields =
        Arrays.copyOfRange(fields.data(), fields.offsets()[row], fields.offsets()[row + 1]);
    return record;
  }

  private static long getValue(Records rows, int column, int row) {
    return ((LongColumn) rows.batch().columns().get(column)).values()[row];
  }
}

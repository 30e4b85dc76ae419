package dev.penstock.server.replay;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions of intervals with {@code correctFor} after the installation at {@code revision}. The
 * replay's versions exceed all earlier ones, and later live ones exceed the replay's. So a sink
 * keeps the right one in any order of arrival, whatever the live graph has emitted.
 */
record RaisedVersions(long revision) {
  private static final long VERSIONS_PER_REVISION = 1_000_000_000;

  /** Returns what is added to the versions in the installed state. */
  long getInstalledBase() {
    return revision * VERSIONS_PER_REVISION + VERSIONS_PER_REVISION / 2;
  }

  /** Makes each row a new version with a new id. A row of the route {@code late} has no version. */
  Records raiseVersions(Records records) {
    Batch batch = records.batch();
    int versionIndex = batch.schema().indexOf(VersionCounts.VERSION_FIELD.name());
    long[] versions = ((LongColumn) batch.columns().get(versionIndex)).values().clone();
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, records.getRowCount());
    for (int row = 0; row < records.getRowCount(); row++) {
      boolean hasVersion = versions[row] > 0;
      versions[row] += hasVersion ? revision * VERSIONS_PER_REVISION : 0;
      byte[] suffix =
          (records.getSuffix(row) + (hasVersion ? "/r" + revision : ""))
              .getBytes(StandardCharsets.UTF_8);
      suffixes.appendBytes(suffix, 0, suffix.length);
    }
    List<Column> columns = new ArrayList<>(batch.columns());
    columns.set(versionIndex, new LongColumn(versions, null));
    return records
        .withBatch(new Batch(batch.schema(), batch.rowCount(), columns))
        .withSuffixes((BytesColumn) suffixes.build());
  }
}

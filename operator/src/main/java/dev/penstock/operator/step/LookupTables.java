package dev.penstock.operator.step;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.CsvTable;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.FormatException;
import dev.penstock.operator.TableHashes;
import dev.penstock.operator.TableResolver;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.state.KeyIndex;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses and indexes lookup tables. Junctions share a table while any uses it. Thread-safe. */
final class LookupTables {
  /** Column 0 of {@link #rows} is the key. {@code validity} is null without {@code validFrom}. */
  record Table(CsvTable file, KeyIndex index, @Nullable ValidityIndex validity) {
    Batch rows() {
      return file.rows();
    }

    long getSizeBytes() {
      long bytesPerRow =
          INDEX_BYTES_PER_ROW + (validity == null ? 0L : ValidityIndex.BYTES_PER_ROW);
      return rows().getSizeBytes() + bytesPerRow * rows().rowCount();
    }
  }

  private record CacheKey(String hash, Schema columns, int validFromIndex, DecodeOptions options) {}

  private static final int MAX_LISTED_COLUMN_COUNT = 40;
  private static final int INDEX_BYTES_PER_ROW = 32;
  private static final int PARSING_COST_PER_BYTE = 30;

  private final TableResolver resolver;
  private final TableCache cache;

  LookupTables(TableResolver resolver, TableCache cache) {
    this.resolver = resolver;
    this.cache = cache;
  }

  /**
   * Returns the table that {@code property} names, whose key is the first of {@code columns}.
   * {@code validFromIndex} is the index of the column {@code validFrom}, or -1.
   */
  TableCache.Handle findTable(
      Property property,
      Schema columns,
      int validFromIndex,
      DecodeOptions options,
      String pipeline) {
    String name = property.getText();
    if (!name.startsWith(TableHashes.PREFIX)
        || !TableHashes.isHash(name.substring(TableHashes.PREFIX.length()))) {
      throw property.createError(
          "Expected 'sha256:' and 64 hexadecimal digits, which 'penstock table upload' prints");
    }
    CacheKey key =
        new CacheKey(name.substring(TableHashes.PREFIX.length()), columns, validFromIndex, options);
    return cache.getHandle(key, pipeline, () -> parseTable(property, key));
  }

  static String describeMissingColumn(CsvTable file, String name) {
    return "The table has no column '%s'; its columns are %s"
        .formatted(name, file.columnNames().stream().limit(MAX_LISTED_COLUMN_COUNT).toList());
  }

  /** Calls {@link TableResolver#retainTable} for a name that {@link #findTable} has accepted. */
  void retainTable(Property property) {
    try {
      resolver.retainTable(property.getText().substring(TableHashes.PREFIX.length()));
    } catch (IOException e) {
      throw property.createError("Cannot load the table: " + e.getMessage());
    }
  }

  private Table parseTable(Property property, CacheKey key) {
    CsvTable file;
    try {
      byte[] content = resolver.readTable(key.hash());
      WorkMeter.chargeCost((long) PARSING_COST_PER_BYTE * content.length);
      file = CsvTable.decodeTable(content, key.columns(), key.options());
    } catch (IOException | FormatException e) {
      String message = String.valueOf(e.getMessage());
      throw property.createError(
          "Cannot load the table: "
              + message
              + (message.contains(" option ")
                  ? ". Options go in the lookup's property 'options'"
                  : ""));
    }
    Batch rows = file.rows();
    KeyIndex index = new KeyIndex(rows.columns().getFirst(), rows.rowCount());
    if (key.validFromIndex() >= 0) {
      return new Table(file, index, indexValidity(property, file, index, key.validFromIndex()));
    }
    for (int row = 0; row < rows.rowCount(); row++) {
      if (index.getGroup(row) != row) {
        throw property.createError(
            "The key '%s' is in data rows %d and %d of column '%s'"
                .formatted(
                    rows.getValue(row, 0),
                    index.getGroup(row) + 1,
                    row + 1,
                    key.columns().getField(0).name()));
      }
    }
    return new Table(file, index, null);
  }

  private static ValidityIndex indexValidity(
      Property property, CsvTable file, KeyIndex index, int validFromIndex) {
    Batch rows = file.rows();
    String name = rows.schema().getField(validFromIndex).name();
    if (file.unmatchedFields().contains(name)) {
      throw property.createError(describeMissingColumn(file, name));
    }
    ValidityIndex validity =
        new ValidityIndex(index, (LongColumn) rows.columns().get(validFromIndex), rows.rowCount());
    List<Integer> ambiguousRows = validity.findAmbiguousRows();
    if (!ambiguousRows.isEmpty()) {
      throw property.createError(
          "The key '%s' has the same time in data rows %d and %d of column '%s'"
              .formatted(
                  rows.getValue(ambiguousRows.getFirst(), 0),
                  ambiguousRows.getFirst() + 1,
                  ambiguousRows.getLast() + 1,
                  name));
    }
    return validity;
  }
}

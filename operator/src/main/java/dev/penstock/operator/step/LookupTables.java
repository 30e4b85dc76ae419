package dev.penstock.operator.step;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.CsvTable;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.FormatException;
import dev.penstock.operator.TableHashes;
import dev.penstock.operator.TableResolver;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.state.KeyIndex;
import java.io.IOException;

/** Parses and indexes lookup tables. Junctions share a table while any uses it. Thread-safe. */
final class LookupTables {
  /** Column 0 of {@link #rows} is the key. */
  record Table(CsvTable file, KeyIndex index) {
    Batch rows() {
      return file.rows();
    }

    long getSizeBytes() {
      return rows().getSizeBytes() + (long) INDEX_BYTES_PER_ROW * rows().rowCount();
    }
  }

  private record CacheKey(String hash, Schema columns, DecodeOptions options) {}

  private static final int INDEX_BYTES_PER_ROW = 32;
  private static final int PARSING_COST_PER_BYTE = 30;

  private final TableResolver resolver;
  private final TableCache cache;

  LookupTables(TableResolver resolver, TableCache cache) {
    this.resolver = resolver;
    this.cache = cache;
  }

  /** Returns the table that {@code property} names, whose key is the first of {@code columns}. */
  TableCache.Handle findTable(
      Property property, Schema columns, DecodeOptions options, String pipeline) {
    String name = property.getText();
    if (!name.startsWith(TableHashes.PREFIX)
        || !TableHashes.isHash(name.substring(TableHashes.PREFIX.length()))) {
      throw property.createError(
          "Expected 'sha256:' and 64 hexadecimal digits, which 'penstock table upload' prints");
    }
    CacheKey key = new CacheKey(name.substring(TableHashes.PREFIX.length()), columns, options);
    return cache.getHandle(key, pipeline, () -> parseTable(property, key));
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
    return new Table(file, index);
  }
}

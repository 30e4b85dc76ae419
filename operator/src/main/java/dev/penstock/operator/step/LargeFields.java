package dev.penstock.operator.step;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores the large records of open windows in a table of their own. Each batch rewrites a key's
 * entry in the log, which would otherwise repeat every record that the key holds.
 */
public record LargeFields(StateDeclaration declaration, Junction.StateContext state) {
  private static final int MIN_BYTES = 256;

  /** Where a window's fields are. {@code id} is positive, and unique among the windows of a key. */
  record Reference(long id, int sizeBytes) {}

  /** Moves the large fields out of {@code entry}. Call it before the entry is written. */
  void storeFields(KeyWindows entry, byte[] key) {
    long lastId = findLastId(entry);
    for (OpenWindow window : entry.windows) {
      if (window.fieldsReference == null && window.encodedFields.length >= MIN_BYTES) {
        storeFields(window, key, ++lastId);
      }
    }
  }

  static long findLastId(KeyWindows entry) {
    long lastId = 0;
    for (OpenWindow window : entry.windows) {
      lastId = Math.max(lastId, window.fieldsReference == null ? 0 : window.fieldsReference.id());
    }
    return lastId;
  }

  void storeFields(OpenWindow window, byte[] key, long id) {
    int sizeBytes = window.encodedFields.length;
    Reference reference = new Reference(id, sizeBytes);
    ByteWriter value = new ByteWriter(sizeBytes);
    value.writeBytes(window.encodedFields, 0, sizeBytes);
    declaration
        .openFieldsTable(state)
        .putEntry(StateTable.ABSENT, createKey(key, reference), 0, value);
    window.fieldsReference = reference;
    window.encodedFields = new byte[0];
  }

  /** Returns the encoded fields of {@code window}, wherever they are stored. */
  byte[] loadFields(OpenWindow window, byte[] key) {
    return window.fieldsReference == null
        ? window.encodedFields
        : loadFields(declaration.openFieldsTable(state), window, key);
  }

  /**
   * The {@link StateTransfer.ValueResolver} of a scan. It puts the large fields back into their
   * windows, and the pages of a {@code resample} into their entry.
   */
  public static @Nullable ByteWriter inlineFields(StateStore store, StateTable table, int address) {
    return inlineReferences(store, table, address, false);
  }

  /** As {@link #inlineFields}, and also for the pages of {@link RetainedWindows} if requested. */
  static @Nullable ByteWriter inlineReferences(
      StateStore store, StateTable table, int address, boolean inlinesWindowPages) {
    StateTable pages =
        ((PagedStateStore) store).findTable(table.getName() + StateTable.HISTORY_SUFFIX);
    if (!table.holdsWindows()) {
      return pages != null && KeyReads.isEntryTable(table)
          ? KeyReads.inlinePages(table, address, pages)
          : null;
    }
    StateTable fields =
        ((PagedStateStore) store).findTable(table.getName() + StateTable.FIELDS_SUFFIX);
    if (fields == null && (pages == null || !inlinesWindowPages)) {
      return null;
    }
    KeyWindows entry =
        KeyWindowsCodec.readEntry(null, table, address, new Junction.StateContext(store, 0, 0));
    if (inlinesWindowPages && pages != null && entry.retained != null) {
      entry.retained.archive.inlineAllPages(pages, table.copyKey(address));
    } else if (entry.countReferencedBytes() == 0) {
      return null;
    }
    for (OpenWindow window : entry.windows) {
      if (fields != null) {
        window.encodedFields = loadFields(fields, window, table.copyKey(address));
        window.fieldsReference = null;
      }
    }
    ByteWriter value = new ByteWriter(MIN_BYTES);
    // A sort is drained before its state is copied.
    KeyWindowsCodec.writeEntry(entry, false, List.of(), value, new ByteWriter(0));
    return value;
  }

  private static byte[] loadFields(StateTable table, OpenWindow window, byte[] key) {
    Reference reference = window.fieldsReference;
    if (reference == null) {
      return window.encodedFields;
    }
    return Arrays.copyOf(
        table.readValue(table.findAddress(createKey(key, reference))), reference.sizeBytes());
  }

  void deleteFields(OpenWindow window, byte[] key) {
    Reference reference = window.fieldsReference;
    if (reference != null) {
      StateTable table = declaration.openFieldsTable(state);
      table.deleteEntry(table.findAddress(createKey(key, reference)));
    }
  }

  private static byte[] createKey(byte[] key, Reference reference) {
    return Bytes.concat(key, Longs.toByteArray(reference.id()));
  }
}

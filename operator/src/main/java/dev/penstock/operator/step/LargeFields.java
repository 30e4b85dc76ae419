package dev.penstock.operator.step;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StateTable;
import java.util.Arrays;

/**
 * Stores the large records of open windows in a table of their own. Each batch rewrites a key's
 * entry in the log, which would otherwise repeat every record that the key holds.
 */
record LargeFields(StateDeclaration declaration, Junction.StateContext state) {
  private static final int MIN_BYTES = 256;

  /** Where a window's fields are. {@code id} is positive, and unique among the windows of a key. */
  record Reference(long id, int sizeBytes) {}

  /** Moves the large fields out of {@code entry}. Call it before the entry is written. */
  void storeFields(KeyWindows entry, byte[] key) {
    long lastId = 0;
    for (OpenWindow window : entry.windows) {
      lastId = Math.max(lastId, window.fieldsReference == null ? 0 : window.fieldsReference.id());
    }
    for (OpenWindow window : entry.windows) {
      int sizeBytes = window.encodedFields.length;
      if (window.fieldsReference == null && sizeBytes >= MIN_BYTES) {
        Reference reference = new Reference(++lastId, sizeBytes);
        ByteWriter value = new ByteWriter(sizeBytes);
        value.writeBytes(window.encodedFields, 0, sizeBytes);
        declaration
            .openFieldsTable(state)
            .putEntry(StateTable.ABSENT, createKey(key, reference), 0, value);
        window.fieldsReference = reference;
        window.encodedFields = new byte[0];
      }
    }
  }

  /** Returns the encoded fields of {@code window}, wherever they are stored. */
  byte[] loadFields(OpenWindow window, byte[] key) {
    Reference reference = window.fieldsReference;
    if (reference == null) {
      return window.encodedFields;
    }
    StateTable table = declaration.openFieldsTable(state);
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

package dev.penstock.server.replay;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Formats;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The fields by which the sink of a replay identifies a row, instead of its id. */
final class SinkKey {
  private final boolean identifiesPoints;
  private final List<String> upsertNames;

  SinkKey(ReplayContext context) {
    identifiesPoints = LaterCorrections.findTimeField(context) >= 0;
    upsertNames = UpsertTable.listKeyFields(context);
  }

  boolean isEmpty() {
    return !identifiesPoints && upsertNames.isEmpty();
  }

  /** Returns no index if {@code schema} lacks a field. {@code tagNames} are the emitter's. */
  int[] findIndexes(Schema schema, List<String> tagNames) {
    List<String> names = identifiesPoints ? Formats.listPointFields(schema, tagNames) : upsertNames;
    return names.stream().allMatch(name -> schema.indexOf(name) >= 0)
        ? names.stream().mapToInt(schema::indexOf).toArray()
        : new int[0];
  }

  /** Returns the names and values of the fields that are not null. A timestamp has no name. */
  List<Object> readValues(Batch batch, int[] indexes, int row) {
    List<Object> values = new ArrayList<>();
    for (int index : indexes) {
      Object value = batch.getValue(row, index);
      if (value != null) {
        values.add(
            identifiesPoints && index == indexes[0] ? "" : batch.schema().getField(index).name());
        values.add(value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value);
      }
    }
    return values;
  }
}

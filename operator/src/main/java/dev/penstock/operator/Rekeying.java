package dev.penstock.operator;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a relay with a {@code key} does to records, and how a node's logic shows one. */
public final class Rekeying {
  private static final String REKEYED_PROPERTY = "rekeyed";

  private Rekeying() {}

  /** Returns the {@code key} in a relay's logic, or null if it has none or is another node. */
  public static @Nullable String findKeyField(JsonNode logic) {
    return logic.path("kind").asString("").equals("relay")
        ? logic.path("key").stringValue(null)
        : null;
  }

  /** Returns the logic of a stateful junction for a flow that has passed a keyed relay. */
  public static String markRekeyed(String logicJson) {
    return JsonMapper.shared()
        .readTree(logicJson)
        .asObject()
        .put(REKEYED_PROPERTY, true)
        .toString();
  }

  /** Returns whether {@link #markRekeyed} has produced {@code logic}. */
  public static boolean isRekeyed(JsonNode logic) {
    return logic.has(REKEYED_PROPERTY);
  }

  /** Returns {@code input} keyed by {@code keyField}. A record in which that is null fails. */
  public static Junction.Output replaceKeys(Junction.Output input, String keyField) {
    Records records = input.records();
    List<RecordFailure> failures = input.failures();
    Column keys = getColumn(records.batch(), keyField);
    if (keys.nulls() != null) {
      NavigableMap<Integer, String> errors = new TreeMap<>();
      String error = "key: the field '" + keyField + "' is null";
      int[] rows = new int[records.getRowCount()];
      int count = 0;
      for (int row = 0; row < rows.length; row++) {
        if (keys.isNull(row)) {
          errors.put(row, error);
        } else {
          rows[count++] = row;
        }
      }
      if (!errors.isEmpty()) {
        List<RecordFailure> added = new FailedRecords(FailedRecords.createChunks(records, errors));
        failures =
            failures.isEmpty() ? added : Stream.concat(failures.stream(), added.stream()).toList();
        records = records.selectRows(rows, count);
      }
    }
    return new Junction.Output(
        records.withKeys(getColumn(records.batch(), keyField), records.getSinkKeys()),
        null,
        failures);
  }

  /** Returns the rows whose keys belong to one of a node's logs. Log 0 also gets the failures. */
  public static Junction.Output selectPartition(
      Junction.Output input, int partitionIndex, int partitionCount) {
    if (partitionCount == 1) {
      return input;
    }
    Records records = input.records();
    int[] rows = new int[records.getRowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += Keys.selectPartition(records.keys(), row, partitionCount) == partitionIndex ? 1 : 0;
    }
    return new Junction.Output(
        count == rows.length ? records : records.selectRows(rows, count),
        null,
        partitionIndex == 0 ? input.failures() : List.of());
  }

  private static Column getColumn(Batch batch, String name) {
    return batch.columns().get(batch.schema().indexOf(name));
  }
}

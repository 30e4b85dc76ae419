package dev.penstock.server.inspection;

import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.SliceItem;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Selects the partitions and the rows of one key, which a request gives as text. */
public final class KeySelector {
  /** The key as each type that it can be read as, in one row. */
  private final List<Column> keys = new ArrayList<>();

  public KeySelector(String text, List<Field> keyFields) {
    String csv = "key\n\"" + text.replace("\"", "\"\"") + "\"\n";
    byte[] data = csv.getBytes(StandardCharsets.UTF_8);
    String cause = "";
    for (Field field : keyFields) {
      Schema schema = Schema.of(new Field("key", field.type(), false));
      try {
        keys.add(
            Formats.CSV
                .createDecoder(schema, DecodeOptions.DEFAULT)
                .decode(data, 0, data.length)
                .columns()
                .getFirst());
      } catch (FormatException e) {
        cause = e.getMessage();
      }
    }
    if (keys.isEmpty()) {
      throw new HttpProblem(
          400, "key=%s does not fit the node's key field: %s".formatted(text, cause));
    }
  }

  /** Returns those of a node's {@code logs} that can hold the key. */
  public List<SliceItem.Location> selectLogs(List<SliceItem.Location> logs) {
    return logs.stream()
        .filter(log ->
            keys.stream()
                .anyMatch(key ->
                    Keys.selectPartition(key, 0, logs.size())
                        == log.logId() - FlowNode.getNodeKey(log.logId())))
        .toList();
  }

  int[] selectRows(Records records) {
    return IntStream.range(0, records.getRowCount())
        .filter(row ->
            keys.stream()
                .anyMatch(key -> Keys.hashKey(key, 0) == Keys.hashKey(records.keys(), row)))
        .toArray();
  }
}

package dev.penstock.bench.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Evaluates one junction on records of any schema, which are maps without nulls. Not thread-safe.
 */
public final class ReferenceSteps {
  private final List<String> slotNames = new ArrayList<>();
  private final Map<Object, Long> numbersByKey = new HashMap<>();
  private final ReferenceJunction junction;

  /** {@code tableTexts} returns the CSV text of a lookup table by its name. */
  public ReferenceSteps(JsonNode definition, UnaryOperator<String> tableTexts) {
    junction =
        new ReferenceJunction(
            NodeVersion.parseDefinition("reference.junction", 0, definition),
            this::assignSlot,
            new KeyedState(),
            tableTexts);
  }

  /** Returns the outputs of all routes; none if the junction fails on the record. */
  public List<Map<String, Object>> processRecord(Object key, Map<String, Object> fields) {
    fields.keySet().forEach(this::assignSlot);
    @Nullable Object[] row = slotNames.stream().map(fields::get).toArray();
    try {
      return junction
          .processRow(row, numbersByKey.computeIfAbsent(key, _ -> (long) numbersByKey.size()))
          .stream()
          .map(output -> describeRow(output.row()))
          .toList();
    } catch (Expression.Failure _) {
      return List.of();
    }
  }

  private Map<String, Object> describeRow(@Nullable Object[] row) {
    Map<String, Object> fields = new TreeMap<>();
    for (int slot = 0; slot < row.length; slot++) {
      Object value = row[slot];
      if (value != null && !slotNames.get(slot).startsWith(ReferenceJunction.STATE_PREFIX)) {
        fields.put(slotNames.get(slot), value);
      }
    }
    return fields;
  }

  private int assignSlot(String name) {
    if (!slotNames.contains(name)) {
      slotNames.add(name);
    }
    return slotNames.indexOf(name);
  }
}

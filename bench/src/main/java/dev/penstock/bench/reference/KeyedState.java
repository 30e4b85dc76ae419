package dev.penstock.bench.reference;

import dev.penstock.core.data.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The state of stateful junctions, by node identity, variable and key. Not thread-safe. */
public final class KeyedState {
  private final Map<String, Map<Object, Object>> tables = new HashMap<>();

  private final Map<String, VariableTable> variables = new HashMap<>();
  private final List<String> slotNames =
      new ArrayList<>(Readings.SCHEMA.fields().stream().map(Field::name).toList());

  /** Returns the field name of each slot of a row. It only grows, so stored rows remain valid. */
  List<String> getSlotNames() {
    return slotNames;
  }

  Map<Object, Object> getTable(NodeVersion node, String name) {
    return tables.computeIfAbsent(qualifyName(node, name), _ -> new HashMap<>());
  }

  VariableTable getVariable(NodeVersion node, String name) {
    return variables.computeIfAbsent(qualifyName(node, name), _ -> new VariableTable());
  }

  private static String qualifyName(NodeVersion node, String name) {
    return node.id() + "@" + node.createdRevision() + "/" + name;
  }
}

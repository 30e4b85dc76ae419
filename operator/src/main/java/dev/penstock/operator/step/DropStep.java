package dev.penstock.operator.step;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps the columns {@code indexes}. */
record DropStep(Schema outputSchema, int[] indexes) implements Step {
  static Step parseStep(Property property, Compilation compilation) {
    Schema inputSchema = compilation.getSchema();
    Set<String> names = new HashSet<>();
    for (Property name : property.getElements()) {
      if (compilation.findField(name) >= 0) {
        names.add(name.getText());
      }
    }
    compilation.removeFields(names);
    return createProjection(inputSchema, compilation.getSchema());
  }

  static DropStep createProjection(Schema inputSchema, Schema outputSchema) {
    Map<String, Integer> indexesByName = HashMap.newHashMap(inputSchema.size());
    for (int i = 0; i < inputSchema.size(); i++) {
      indexesByName.putIfAbsent(inputSchema.getField(i).name(), i);
    }
    return new DropStep(
        outputSchema,
        outputSchema.fields().stream()
            .mapToInt(field -> indexesByName.getOrDefault(field.name(), -1))
            .toArray());
  }

  Records projectRecords(Records input) {
    List<Column> columns = new ArrayList<>(indexes.length);
    for (int index : indexes) {
      columns.add(input.batch().columns().get(index));
    }
    return input.withBatch(new Batch(outputSchema, input.getRowCount(), columns));
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    return projectRecords(input);
  }
}

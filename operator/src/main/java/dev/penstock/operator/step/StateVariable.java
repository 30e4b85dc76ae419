package dev.penstock.operator.step;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One variable of a {@code state} step. It has its own table, so that other variables can be added
 * and removed.
 */
record StateVariable(
    String property,
    Field field,
    Expression initial,
    Expression update,
    StateDeclaration declaration) {
  long getExpiryNanos() {
    return declaration.expiryNanos();
  }

  /** Parses the variables of one step, and adds their fields to {@code compilation}. */
  static List<StateVariable> parseVariables(Property step, Compilation compilation) {
    Schema inputSchema = compilation.getSchema();
    List<Property> properties = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    for (String name : step.getNames()) {
      Field field =
          compilation.<Field>collectProblems(
              () -> parseField(name, step.getChild(name), compilation));
      if (field == null) {
        compilation.markInvalid("state." + name);
      } else {
        properties.add(step.getChild(name));
        fields.add(field);
      }
    }
    widenTypes(properties, fields, compilation);
    for (int i = 0; i < fields.size(); i++) {
      compilation.addHiddenField(properties.get(i), fields.get(i));
    }
    List<StateVariable> variables = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      Property property = properties.get(i);
      FieldType type = fields.get(i).type();
      Expression initial =
          compilation.compileExpression(property.getChild("initial"), inputSchema, type);
      Expression update = compilation.compileExpression(property.getChild("update"), type);
      long expiryNanos =
          compilation.parseDuration(
              () -> property.getChild("expireAfter").getDurationNanos(Long.MAX_VALUE));
      if (initial != null && update != null) {
        variables.add(
            new StateVariable(
                property.path(),
                fields.get(i),
                initial,
                update,
                compilation.declareState(fields.get(i).name(), type.getName(), expiryNanos)));
      }
    }
    return variables;
  }

  /** Returns the variable with the narrowest type that holds its initial value. */
  private static @Nullable Field parseField(
      String name, Property property, Compilation compilation) {
    if (!name.matches("[A-Za-z_][A-Za-z0-9_]{0,62}")) {
      throw property.createError(
          "Invalid variable name: expected an identifier of at most 63 characters");
    }
    compilation.checkNames(property, "initial", "update", "type", "expireAfter");
    Property initial = property.getChild("initial");
    boolean startsNull = initial.getExpressionText().equals("null");
    Expression sample =
        compilation.probeExpression(
            startsNull ? property.getChild("update") : initial, compilation.getSchema());
    boolean optional = startsNull || (sample != null && sample.isNullable());
    if (property.getChild("type").isPresent()) {
      Field declared = property.getChild("type").getField("state." + name);
      return new Field(declared.name(), declared.type(), optional || declared.optional());
    }
    if (sample == null && startsNull) {
      throw property.createError(
          "Cannot infer the type from initial=null and 'update': add 'type', such as 'type: double'");
    }
    if (sample == null) {
      compilation.compileExpression(initial, null);
      return null;
    }
    return new Field("state." + name, sample.getType(), optional);
  }

  /** Makes a variable a double, or optional, if its update is, until nothing changes. */
  private static void widenTypes(
      List<Property> properties, List<Field> fields, Compilation compilation) {
    List<Field> previous = List.of();
    while (!fields.equals(previous)) {
      previous = List.copyOf(fields);
      Schema scope =
          new Schema(
              Stream.concat(compilation.getSchema().fields().stream(), fields.stream()).toList());
      for (int i = 0; i < fields.size(); i++) {
        Field field = fields.get(i);
        Property source = properties.get(i).getChild("update");
        Expression update = compilation.probeExpression(source, scope);
        boolean widens =
            update != null
                && field.type() == FieldType.INT
                && update.getType() == FieldType.DOUBLE
                && !properties.get(i).getChild("type").isPresent();
        // A bare null is the only valid update that does not compile without an expected type.
        boolean nullable = update == null || update.isNullable();
        fields.set(
            i,
            new Field(
                field.name(),
                widens ? FieldType.DOUBLE : field.type(),
                field.optional() || nullable));
      }
    }
  }
}

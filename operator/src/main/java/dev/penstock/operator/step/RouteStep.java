package dev.penstock.operator.step;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.expression.Expression;
import dev.penstock.operator.expression.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Appends a column with each row's route index. It is a step so that a failed condition discards
 * the row's state updates.
 *
 * @param lateIndex the index of the column with the route that a window or silence has selected, or
 *     -1
 */
record RouteStep(
    Schema outputSchema,
    List<String> names,
    List<String> properties,
    List<Expression> conditions,
    int lateIndex)
    implements Step {
  private static final int MAX_ROUTE_COUNT = 100;

  /** {@code stepRoutes} are {@code default} and the routes that a step selects. */
  static RouteStep parseRoutes(
      Property property, Compilation compilation, List<String> stepRoutes) {
    List<String> names = new ArrayList<>(stepRoutes);
    List<String> properties = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    List<Property> routes = property.isPresent() ? property.getElements() : List.of();
    if (routes.size() > MAX_ROUTE_COUNT) {
      throw property.createError(
          "Too many routes: count=" + routes.size() + ", limit=" + MAX_ROUTE_COUNT);
    }
    for (Property route : routes) {
      Expression condition =
          compilation.<Expression>collectProblems(() -> {
            compilation.checkNames(route, "name", "when");
            String name =
                compilation.<String>collectProblems(() -> parseName(route.getChild("name"), names));
            names.add(name == null ? "" : name);
            return compilation.compileExpression(route.getChild("when"), FieldType.BOOL);
          });
      if (condition != null) {
        properties.add(route.getChild("when").path());
        conditions.add(condition);
      }
    }
    compilation.addHiddenField(property, new Field("@route", FieldType.INT, false));
    Schema schema = compilation.getSchema();
    return new RouteStep(
        schema,
        List.copyOf(names),
        properties,
        conditions,
        stepRoutes.size() > 1 ? schema.indexOf(WindowLayout.LATE_FIELD) : -1);
  }

  private static String parseName(Property property, List<String> usedNames) {
    String name = property.getText();
    if (!name.matches("[A-Za-z0-9_][A-Za-z0-9_-]{0,62}")) {
      throw property.createError(
          "Invalid route name: expected 1 to 63 letters, digits, '_' or '-'");
    }
    if (usedNames.contains(name)) {
      throw property.createError("The route name '" + name + "' is already in use");
    }
    return name;
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    int rowCount = input.getRowCount();
    long[] routes =
        lateIndex < 0
            ? new long[rowCount]
            : Arrays.copyOf(
                ((LongColumn) input.batch().columns().get(lateIndex)).values(), rowCount);
    for (int i = 0; i < conditions.size(); i++) {
      Vector matches = conditions.get(i).evaluateBatch(input.batch());
      for (int row = 0;
          (matches.hasErrors() || conditions.get(i).isNullable()) && row < rowCount;
          row++) {
        String error = matches.isNull(row) ? FilterStep.NULL_CONDITION : matches.getError(row);
        if (error != null && routes[row] == 0) {
          attempt.failRow(input, row, properties.get(i), error);
        }
      }
      long routeIndex = (long) names.size() - conditions.size() + i;
      for (int row = 0; row < rowCount; row++) {
        routes[row] = routes[row] == 0 ? matches.getLong(row) * routeIndex : routes[row];
      }
    }
    return Rows.putColumns(
        input,
        outputSchema,
        new int[] {outputSchema.size() - 1},
        List.of(new LongColumn(routes, null)));
  }
}

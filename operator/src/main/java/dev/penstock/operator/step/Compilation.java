package dev.penstock.operator.step;

import dev.penstock.core.Problem;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.InvalidDefinitionException;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.expression.Expression;
import dev.penstock.operator.expression.ExpressionCompiler;
import dev.penstock.operator.expression.ExpressionVersion;
import dev.penstock.operator.expression.InvalidExpressionException;
import dev.penstock.operator.expression.ListExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The schema between two steps, and the problems so far, while one junction is compiled. */
final class Compilation {
  private static final Pattern UNDECLARED = Pattern.compile("undeclared reference to '([^']*)'");
  private static final int MAX_FIELD_COUNT = 1024;
  private static final int COPY_COST_PER_FIELD = 100;

  private final ExpressionCompiler expressions;
  private final List<Problem> problems = new ArrayList<>();

  /** The columns that expressions can read but the junction does not output. */
  private final Set<String> hiddenNames = new HashSet<>();

  /** The names whose definition has a problem, so that a reference to them is not another. */
  private final Set<String> invalidNames = new HashSet<>();

  /** The fields that the steps so far have set. */
  private final Set<String> writtenNames = new HashSet<>();

  private final Map<String, Set<String>> failureCauses = new TreeMap<>();
  private final StateLineage lineage;
  private final int expressionVersion;
  private final String pipeline;
  private Schema schema;
  private boolean isInterpreted;
  private long expressionBytes;

  Compilation(
      ExpressionCompiler expressions,
      Schema inputSchema,
      StateLineage lineage,
      int expressionVersion,
      String pipeline) {
    this.expressionVersion = expressionVersion;
    this.pipeline = pipeline;
    this.lineage = lineage;
    this.expressions = expressions;
    schema = inputSchema;
  }

  boolean isInitialVersion() {
    return expressionVersion == ExpressionVersion.INITIAL;
  }

  /** Returns the pipeline that lookup tables are charged to, or an empty string. */
  String getPipeline() {
    return pipeline;
  }

  StateLineage getLineage() {
    return lineage;
  }

  StateDeclaration declareState(String name, String layout, long expiryNanos) {
    return new StateDeclaration(
        name, layout, lineage.tableIds().getOrDefault(name, 0L), expiryNanos);
  }

  Schema getSchema() {
    return schema;
  }

  Schema getVisibleSchema() {
    return new Schema(
        schema.fields().stream().filter(field -> !hiddenNames.contains(field.name())).toList());
  }

  boolean isInterpreted() {
    return isInterpreted;
  }

  /** Returns {@link Expression#getFailureCauses} by the path of each expression so far. */
  Map<String, Set<String>> getFailureCauses() {
    return failureCauses;
  }

  List<Problem> getProblems() {
    return problems;
  }

  void addProblem(Property property, String message) {
    problems.add(new Problem(property.path(), message));
  }

  /** Returns the result of {@code parser}, or records its problems and returns null. */
  <T> @Nullable T collectProblems(Supplier<@Nullable T> parser) {
    try {
      return parser.get();
    } catch (InvalidDefinitionException e) {
      problems.addAll(e.getProblems());
      return null;
    }
  }

  /** Returns the duration, or records a problem and returns 1. */
  long parseDuration(LongSupplier parser) {
    Long nanos = this.<Long>collectProblems(parser::getAsLong);
    return nanos == null ? 1 : nanos;
  }

  void checkNames(Property mapping, String... allowedNames) {
    for (String name : mapping.getNames()) {
      if (!List.of(allowedNames).contains(name)) {
        addProblem(
            mapping.getChild(name),
            "Unknown property '" + name + "': expected " + String.join(", ", allowedNames));
      }
    }
  }

  /** Compiles over the current schema, or records a problem and returns null. */
  @Nullable Expression compileExpression(Property property, @Nullable FieldType expectedType) {
    return compileExpression(property, schema, expectedType);
  }

  @Nullable Expression compileExpression(
      Property property, Schema scope, @Nullable FieldType expectedType) {
    Expression expression =
        compileSource(
            property,
            text ->
                addSize(
                    expressions.compileExpression(text, scope, expectedType, expressionVersion)));
    isInterpreted |= expression != null && expression.isInterpreted();
    if (expression != null) {
      failureCauses.put(property.path(), expression.getFailureCauses());
    }
    return expression;
  }

  /** Returns null for an invalid expression, and records no problem. */
  @Nullable Expression probeExpression(Property property, Schema scope) {
    try {
      return expressions.compileExpression(
          property.getExpressionText(), scope, null, expressionVersion);
    } catch (InvalidExpressionException | InvalidDefinitionException e) {
      return null;
    }
  }

  @Nullable ListExpression compileList(Property property) {
    ListExpression list =
        compileSource(property, text -> expressions.compileList(text, schema, expressionVersion));
    isInterpreted = true;
    return list;
  }

  /** Returns the index of the visible field that {@code property} names, or records a problem. */
  int findField(Property property) {
    String name = this.<String>collectProblems(property::getText);
    int index = name == null || hiddenNames.contains(name) ? -1 : schema.indexOf(name);
    if (name != null && index < 0 && !invalidNames.contains(name)) {
      addProblem(property, "Unknown field '" + name + "'" + describeFields());
    }
    return index;
  }

  /** Replaces or appends a field, and returns its index. */
  int putField(Property property, Field field) {
    WorkMeter.chargeCost((long) COPY_COST_PER_FIELD * schema.size());
    String name = field.name();
    if (name.isEmpty()
        || name.equals("_id")
        || name.equals("_revision")
        || hiddenNames.contains(name)) {
      addProblem(property, "The field name '" + name + "' is reserved");
    }
    writtenNames.add(name);
    List<Field> fields = new ArrayList<>(schema.fields());
    int index = schema.indexOf(name);
    if (index >= 0) {
      fields.set(index, field);
    } else if (fields.size() < MAX_FIELD_COUNT) {
      fields.add(field);
    } else {
      throw property.createError("A record has at most " + MAX_FIELD_COUNT + " fields");
    }
    schema = new Schema(fields);
    return schema.indexOf(name);
  }

  boolean isWritten(Field field) {
    return writtenNames.contains(field.name());
  }

  void addHiddenField(Property property, Field field) {
    if (schema.indexOf(field.name()) >= 0) {
      throw property.createError("The name '" + field.name() + "' is already in use");
    }
    putField(property, field);
    hiddenNames.add(field.name());
  }

  /** Hides the fields that {@code visibleSchema} lacks. */
  void hideOtherFields(Schema visibleSchema) {
    schema.fields().forEach(field -> hiddenNames.add(field.name()));
    visibleSchema.fields().forEach(field -> hiddenNames.remove(field.name()));
  }

  void removeFields(Set<String> names) {
    schema =
        new Schema(
            schema.fields().stream().filter(field -> !names.contains(field.name())).toList());
  }

  void removeHiddenFields() {
    removeFields(hiddenNames);
    hiddenNames.clear();
  }

  void markInvalid(String name) {
    invalidNames.add(name);
  }

  private Expression addSize(Expression expression) {
    expressionBytes += expression.getSizeBytes();
    Expression.checkSize(expressionBytes);
    return expression;
  }

  private <T> @Nullable T compileSource(Property property, Function<String, T> compiler) {
    String text = this.<String>collectProblems(property::getExpressionText);
    try {
      return text == null ? null : compiler.apply(text);
    } catch (InvalidExpressionException e) {
      String message = String.valueOf(e.getMessage());
      List<String> undeclared =
          UNDECLARED.matcher(message).results().map(match -> match.group(1)).toList();
      if (undeclared.isEmpty() || !invalidNames.containsAll(undeclared) || problems.isEmpty()) {
        addProblem(
            property,
            "Invalid expression: " + message + (undeclared.isEmpty() ? "" : describeFields()));
      }
      return null;
    }
  }

  private String describeFields() {
    return getVisibleSchema().fields().stream()
        .limit(30)
        .map(Field::name)
        .collect(Collectors.joining(", ", "; the fields are ", ""));
  }
}

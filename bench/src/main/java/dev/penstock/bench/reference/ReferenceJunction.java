package dev.penstock.bench.reference;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Evaluates one junction's steps and routes, one record at a time. A client cannot observe ingest
 * time, so {@code deduplicate} must include the key field, and nothing may expire within the run.
 * Not thread-safe.
 */
final class ReferenceJunction {
  static final String STATE_PREFIX = "state.";

  /** Modifies {@code row} and passes it, or any number of other rows, to the next step. */
  private interface Step {
    void applyTo(@Nullable Object[] row, long key);
  }

  private record Route(String name, Expression condition) {}

  /** Assigns several slots, with every expression seeing the row from before the assignment. */
  private record Assignment(int[] slots, List<Expression> values) {
    void applyTo(@Nullable Object[] row) {
      @Nullable Object[] before = slots.length == 1 ? row : row.clone();
      for (int i = 0; i < slots.length; i++) {
        row[slots[i]] = values.get(i).evaluate(before);
      }
    }
  }

  private final NodeVersion node;
  private final ToIntFunction<String> slots;
  private final KeyedState state;
  private final UnaryOperator<String> tableTexts;
  private final Step firstStep;
  private final List<Route> routes = new ArrayList<>();
  private final List<Runnable> undoLog = new ArrayList<>();
  private final List<ReferenceEvaluator.Output> outputs = new ArrayList<>();

  /** Passes the open window of a key to the later steps. It uses only the length of the row. */
  private Step splitStep = (_, _) -> {};

  private Predicate<@Nullable Object[]> isLate = _ -> false;

  /** {@code tableTexts} returns the CSV text of a lookup table by its name. */
  ReferenceJunction(
      NodeVersion node,
      ToIntFunction<String> slots,
      KeyedState state,
      UnaryOperator<String> tableTexts) {
    this.tableTexts = tableTexts;
    this.node = node;
    this.slots = slots;
    this.state = state;
    for (JsonNode route : node.definition().path("routes")) {
      routes.add(new Route(route.path("name").asString(), compileExpression(route.path("when"))));
    }
    Step next = (row, _) -> outputs.add(new ReferenceEvaluator.Output(row, selectRoute(row)));
    for (JsonNode step : node.definition().path("steps").valueStream().toList().reversed()) {
      String type = step.propertyNames().iterator().next();
      next = compileStep(type, step.path(type), next);
    }
    firstStep = next;
  }

  /**
   * Returns the outputs of {@code row}, which it may modify. The list is valid until the next call.
   *
   * @throws Expression.Failure if the junction fails on the record, which then changes no state
   */
  List<ReferenceEvaluator.Output> processRow(@Nullable Object[] row, long key) {
    undoLog.clear();
    outputs.clear();
    try {
      firstStep.applyTo(row, key);
    } catch (Expression.Failure failure) {
      undoLog.reversed().forEach(Runnable::run);
      throw failure;
    }
    return outputs;
  }

  /** Like {@link #processRow}, for the part of a window of {@code key} that a change splits. */
  List<ReferenceEvaluator.Output> splitWindow(long key, int slotCount) {
    outputs.clear();
    splitStep.applyTo(new Object[slotCount], key);
    return outputs;
  }

  private String selectRoute(@Nullable Object[] row) {
    if (isLate.test(row)) {
      return "late";
    }
    for (Route route : routes) {
      if (route.condition.isTrue(row)) {
        return route.name;
      }
    }
    return "default";
  }

  private Step compileStep(String type, JsonNode argument, Step next) {
    return switch (type) {
      case "filter" -> {
        Expression condition = compileExpression(argument);
        yield (row, key) -> {
          if (condition.isTrue(row)) {
            next.applyTo(row, key);
          }
        };
      }
      case "set" -> {
        Assignment assignment = compileAssignment("", argument, value -> value);
        yield (row, key) -> {
          assignment.applyTo(row);
          next.applyTo(row, key);
        };
      }
      case "drop" -> {
        int[] dropped = listSlots(argument);
        yield (@Nullable Object[] row, long key) -> {
          for (int slot : dropped) {
            row[slot] = null;
          }
          next.applyTo(row, key);
        };
      }
      case "state" -> compileState(argument, next);
      case "deduplicate" -> compileDeduplicate(argument, next);
      case "explode" -> compileExplode(argument, next);
      case "window" -> compileWindow(argument, next);
      case "resample" -> {
        ReferenceResample resample =
            new ReferenceResample(argument, slots, state.getTable(node, "resample"));
        yield (row, key) ->
            resample
                .addRow(row, key)
                .forEach(output ->
                    resample.deliverOutput(output, key, () -> processInterval(output, key, next)));
      }
      case "lookup" -> compileLookup(argument, next);
      default ->
          throw new IllegalArgumentException(
              "Unsupported by the reference evaluator: step=%s, node=%s"
                  .formatted(type, node.id()));
    };
  }

  /** An interval fails alone, and its read stays. Returns whether it has passed. */
  private boolean processInterval(@Nullable Object[] interval, long key, Step next) {
    int outputCount = outputs.size();
    undoLog.clear();
    try {
      next.applyTo(interval, key);
      return true;
    } catch (Expression.Failure _) {
      undoLog.reversed().forEach(Runnable::run);
      outputs.subList(outputCount, outputs.size()).clear();
      return false;
    }
  }

  private Step compileState(JsonNode variables, Step next) {
    Assignment initial = compileAssignment(STATE_PREFIX, variables, value -> value.path("initial"));
    Assignment update = compileAssignment(STATE_PREFIX, variables, value -> value.path("update"));
    List<VariableTable> tables =
        variables.propertyNames().stream().map(name -> state.getVariable(node, name)).toList();
    return (@Nullable Object[] row, long key) -> {
      for (int i = 0; i < tables.size(); i++) {
        VariableTable table = tables.get(i);
        Object stored = table.getValue(key);
        undoLog.add(() -> table.setValue(key, stored));
        row[initial.slots[i]] = stored == null ? initial.values.get(i).evaluate(row) : stored;
      }
      update.applyTo(row);
      for (int i = 0; i < tables.size(); i++) {
        tables.get(i).setValue(key, Objects.requireNonNull(row[update.slots[i]], "state value"));
      }
      next.applyTo(row, key);
    };
  }

  private Step compileDeduplicate(JsonNode argument, Step next) {
    int[] compared = listSlots(argument.path("fields"));
    Map<Object, Object> seen =
        state.getTable(node, "deduplicate." + argument.path("name").asString(""));
    // Only copies of one reading share a sequence, and they are consecutive, so a key needs one
    // entry.
    boolean isPerReading =
        argument
            .path("fields")
            .valueStream()
            .map(JsonNode::asString)
            .toList()
            .equals(List.of(Readings.KEY_FIELD, Readings.SEQUENCE_FIELD));
    return (row, key) -> {
      List<?> values = Arrays.stream(compared).mapToObj(slot -> row[slot]).toList();
      Object entryKey = isPerReading ? key : values;
      Object previous = seen.put(entryKey, values);
      if (!values.equals(previous)) {
        undoLog.add(() -> seen.compute(entryKey, (_, _) -> previous));
        next.applyTo(row, key);
      }
    };
  }

  private Step compileExplode(JsonNode argument, Step next) {
    Expression values = compileExpression(argument.path("values"));
    int elementSlot = slots.applyAsInt(argument.path("as").asString());
    int indexSlot =
        argument.has("index") ? slots.applyAsInt(argument.path("index").asString()) : -1;
    return (row, key) -> {
      if (!(values.evaluate(row) instanceof List<?> elements)) {
        throw new Expression.Failure();
      }
      for (int i = 0; i < elements.size(); i++) {
        @Nullable Object[] copy = row.clone();
        copy[elementSlot] = elements.get(i);
        if (indexSlot >= 0) {
          copy[indexSlot] = (long) i;
        }
        next.applyTo(copy, key);
      }
    };
  }

  /** Supports string and double fields, and {@code onMissing: keep}. */
  private Step compileLookup(JsonNode argument, Step next) {
    List<List<String>> lines =
        tableTexts
            .apply(argument.path("table").asString())
            .lines()
            .map(line -> List.of(line.split(",", -1)))
            .toList();
    List<String> header = lines.getFirst();
    int keyIndex = header.indexOf(argument.path("keyColumn").asString());
    int validFromIndex = header.indexOf(argument.path("validFrom").asString(""));
    Map<String, NavigableMap<Long, List<String>>> periodsByKey = new HashMap<>();
    for (List<String> cells : lines.subList(1, lines.size())) {
      String since = validFromIndex < 0 ? "" : cells.get(validFromIndex);
      periodsByKey
          .computeIfAbsent(cells.get(keyIndex), _ -> new TreeMap<>())
          .put(
              since.isEmpty()
                  ? Long.MIN_VALUE
                  : Instant.EPOCH.until(Instant.parse(since)).toNanos(),
              cells);
    }
    Expression asOf = argument.has("asOf") ? compileExpression(argument.path("asOf")) : _ -> 0L;
    Expression lookupKey = compileExpression(argument.path("key"));
    Step result = next;
    for (Map.Entry<String, JsonNode> field : argument.path("fields").properties()) {
      int slot = slots.applyAsInt(field.getKey());
      int cellIndex = header.indexOf(field.getKey());
      Function<String, Object> parser =
          field.getValue().asString().equals("double") ? Double::valueOf : text -> text;
      Step successor = result;
      result =
          (@Nullable Object[] row, long key) -> {
            NavigableMap<Long, List<String>> periods =
                periodsByKey.get(String.valueOf(lookupKey.evaluate(row)));
            Map.Entry<Long, List<String>> period =
                asOf.evaluate(row) instanceof Long timeNanos && periods != null
                    ? periods.floorEntry(timeNanos)
                    : null;
            row[slot] = period == null ? null : parser.apply(period.getValue().get(cellIndex));
            successor.applyTo(row, key);
          };
    }
    return result;
  }

  private Step compileWindow(JsonNode argument, Step next) {
    ReferenceWindow window = new ReferenceWindow(argument, slots, state.getTable(node, "window"));
    isLate = window::isLate;
    splitStep =
        (row, key) -> {
          @Nullable Object[] part = window.splitWindow(key, row.length);
          if (part != null) {
            next.applyTo(part, key);
          }
        };
    return (row, key) -> {
      @Nullable Object[] closed = window.addRow(row, key);
      if (closed != null) {
        next.applyTo(closed, key);
      }
    };
  }

  private Assignment compileAssignment(
      String prefix, JsonNode fields, Function<JsonNode, JsonNode> selectText) {
    return new Assignment(
        fields.propertyNames().stream().mapToInt(name -> slots.applyAsInt(prefix + name)).toArray(),
        fields.valueStream().map(selectText).map(this::compileExpression).toList());
  }

  private int[] listSlots(JsonNode names) {
    return names.valueStream().map(JsonNode::asString).mapToInt(slots).toArray();
  }

  private Expression compileExpression(JsonNode text) {
    return ExpressionParser.compileExpression(text.asString(), slots);
  }
}

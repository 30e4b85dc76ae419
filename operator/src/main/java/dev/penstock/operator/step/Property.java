package dev.penstock.operator.step;

import dev.penstock.core.Durations;
import dev.penstock.core.Problem;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.operator.InvalidDefinitionException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** A value in a definition, with its path. Its methods throw {@link InvalidDefinitionException}. */
record Property(String path, JsonNode value) {
  private static final int MAX_DURATION_DAYS = 3650;

  Property getChild(String name) {
    return new Property(path.isEmpty() ? name : path + "." + name, value.path(name));
  }

  boolean isPresent() {
    return !value.isMissingNode();
  }

  InvalidDefinitionException createError(String message) {
    return new InvalidDefinitionException(List.of(new Problem(path, message)));
  }

  List<Property> getElements() {
    requireForm(value.isArray(), "a list");
    return IntStream.range(0, value.size())
        .mapToObj(i -> new Property(path + "[" + i + "]", value.get(i)))
        .toList();
  }

  /** Returns the names in a mapping that is not empty. */
  List<String> getNames() {
    requireForm(value.isObject() && !value.isEmpty(), "a mapping that is not empty");
    return List.copyOf(value.propertyNames());
  }

  String getText() {
    requireForm(value.isString() && !value.asString().isEmpty(), "a string that is not empty");
    return value.asString();
  }

  /** Returns CEL source for an expression, a YAML constant, or a YAML list of those. */
  String getExpressionText() {
    if (value.isArray()) {
      return getElements().stream()
          .map(Property::getExpressionText)
          .collect(Collectors.joining(", ", "[", "]"));
    }
    requireForm(value.isValueNode(), "an expression");
    if (value.isFloatingPointNumber()) {
      return Double.toString(value.doubleValue());
    }
    return !value.isString()
        ? value.toString()
        : value.asString().isEmpty() ? "''" : value.asString();
  }

  /** Parses a type such as {@code double?} as the type of the field {@code name}. */
  Field getField(String name) {
    for (FieldType type : FieldType.values()) {
      if (getText().equals(type.getName()) || getText().equals(type.getName() + "?")) {
        return new Field(name, type, getText().endsWith("?"));
      }
    }
    throw createError(
        "Unknown type '" + getText() + "': expected string, bool, int, double, timestamp or bytes");
  }

  long getDurationNanos(long defaultNanos) {
    return isPresent() ? getDurationNanos() : defaultNanos;
  }

  /** Returns a positive duration. */
  long getDurationNanos() {
    long nanos = getNonNegativeNanos();
    requireForm(nanos > 0, "a positive duration");
    return nanos;
  }

  long getNonNegativeNanos() {
    OptionalLong parsed = Durations.parseNanos(value.isString() ? value.asString() : "");
    requireForm(parsed.isPresent(), "a duration such as 500ms, 30s, 15m, 1h or 7d");
    long nanos = parsed.orElseThrow();
    requireForm(
        nanos <= TimeUnit.DAYS.toNanos(MAX_DURATION_DAYS), "at most " + MAX_DURATION_DAYS + "d");
    return nanos;
  }

  private void requireForm(boolean satisfied, String expected) {
    if (!satisfied) {
      String found = value.toString();
      throw createError(
          isPresent()
              ? "Expected "
                  + expected
                  + ", found "
                  + found.substring(0, Math.min(found.length(), 60))
              : "Missing property: expected " + expected);
    }
  }
}

package dev.penstock.server.api;

import dev.penstock.graph.GraphJson;
import dev.penstock.graph.IdSuffixes;
import dev.penstock.graph.Suggestions;
import dev.penstock.server.response.HttpProblem;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;

/** A JSON object in a request. Its getters refuse a missing or mistyped property with 400. */
final class RequestObject {
  private final String prefix;
  private final JsonNode json;

  /** Wraps {@code json}, found at {@code path}, which may have only {@code propertyNames}. */
  RequestObject(String path, JsonNode json, List<String> propertyNames) {
    this.prefix = path.isEmpty() ? "" : path + ".";
    this.json = json;
    if (!json.isObject()) {
      throw new HttpProblem(
          400, "Expected a JSON object as " + (path.isEmpty() ? "the body" : path));
    }
    for (String name : json.propertyNames()) {
      if (!propertyNames.contains(name)) {
        throw new HttpProblem(
            400,
            "Unknown property '"
                + prefix
                + name
                + "'"
                + Suggestions.formatChoices(name, propertyNames));
      }
    }
  }

  /** Returns JSON that does not depend on the order of the properties or on white space. */
  String formatCanonically() {
    return GraphJson.MAPPER
        .writer()
        .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
        .writeValueAsString(json);
  }

  boolean has(String name) {
    return json.hasNonNull(name);
  }

  String getString(String name, int maxLength) {
    return getValue(
            name,
            value -> value.isString() && value.stringValue().length() <= maxLength,
            "a string of at most " + maxLength + " characters")
        .stringValue();
  }

  long getNumber(String name, long max) {
    return getValue(
            name,
            value ->
                value.isIntegralNumber()
                    && value.canConvertToLong()
                    && value.longValue() >= 0
                    && value.longValue() <= max,
            "an integer from 0 to " + max)
        .longValue();
  }

  List<String> getStrings(String name, String expected) {
    return getValue(
            name,
            value -> value.isArray() && value.valueStream().allMatch(JsonNode::isString),
            expected)
        .valueStream()
        .map(JsonNode::stringValue)
        .toList();
  }

  boolean getFlag(String name) {
    return has(name) && getValue(name, JsonNode::isBoolean, "true or false").booleanValue();
  }

  JsonNode getValue(String name, Predicate<JsonNode> isValid, String expected) {
    if (!has(name) || !isValid.test(json.get(name))) {
      throw createProblem(name, expected);
    }
    return json.get(name);
  }

  HttpProblem createProblem(String name, String expected) {
    return new HttpProblem(
        400,
        (has(name) ? "Invalid" : "Missing")
            + " property '"
            + prefix
            + name
            + "'; expected "
            + expected);
  }

  @Nullable String findIdSuffix() {
    return has("idSuffix")
        ? getValue(
                "idSuffix",
                value -> value.isString() && IdSuffixes.isValid(value.stringValue()),
                IdSuffixes.SYNTAX)
            .stringValue()
        : null;
  }
}

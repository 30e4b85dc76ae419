package dev.penstock.core.format;

import dev.penstock.core.data.Schema;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Combines the decoding options that an ingestor declares with those of one of its inputs. */
public final class IngestorOptions {
  private IngestorOptions() {}

  /** Throws {@link FormatException} unless {@code options} suit an ingestor with {@code schema}. */
  public static void checkOptions(JsonNode options, Schema schema) {
    if (!options.isObject()
        || options.valueStream().anyMatch(value -> value.isObject() || value.isNull())) {
      throw new FormatException(
          "Expected a map of options to their values, such as {epochUnit: ms}");
    }
    if (options.has("precision")) {
      throw new FormatException("The option precision belongs to a request; declare epochUnit");
    }
    var _ = new TargetSchema(schema, DecodeOptions.parse(readOptions(options)));
  }

  /** Refuses an element that would be read as several, which stored definitions can have. */
  public static void checkLists(JsonNode options) {
    options.forEachEntry((name, list) -> {
      if (list.valueStream().anyMatch(element -> element.asString("").contains(","))) {
        throw new FormatException(
            "Invalid option %s: expected a list of values without a comma".formatted(name));
      }
    });
  }

  /** Returns a property {@code options} as query parameters spell it. */
  public static Map<String, String> readOptions(JsonNode options) {
    Map<String, String> parameters = new TreeMap<>();
    options.forEachEntry((name, value) ->
        parameters.put(
            name,
            value.isArray()
                ? value
                    .valueStream()
                    .map(element -> element.asString(""))
                    .collect(Collectors.joining(","))
                : value.asString("")));
    return parameters;
  }

  /**
   * Returns {@code declared}, overridden by {@code explicit}. A declared column or constant gives
   * way to a value under the field's own name.
   *
   * @param defaultedFields the fields whose explicit constant gives way to a CSV column too
   * @throws FormatException if an option is invalid
   */
  public static DecodeOptions mergeOptions(
      Map<String, String> declared,
      Map<String, String> explicit,
      String format,
      Set<String> defaultedFields) {
    if (declared.isEmpty()) {
      return DecodeOptions.parse(explicit, defaultedFields);
    }
    Map<String, String> inherited = new TreeMap<>(declared);
    inherited.keySet().removeAll(explicit.keySet());
    // In line protocol, a line's timestamp is an epoch number, and precision applies only to it.
    boolean isLineProtocol = format.equals("influx");
    boolean hasUnit =
        explicit.containsKey("epochUnit") || (explicit.containsKey("precision") && !isLineProtocol);
    if (hasUnit) {
      inherited.remove("epochUnit");
    }
    if (hasUnit || isLineProtocol || replacesTimeFormat(explicit, inherited)) {
      inherited.remove("timeFormat");
    }
    DecodeOptions defaults = DecodeOptions.parse(inherited);
    Set<String> allDefaultedFields = new HashSet<>(defaultedFields);
    allDefaultedFields.addAll(defaults.constants().keySet());
    inherited.putAll(explicit);
    DecodeOptions merged = DecodeOptions.parse(inherited, allDefaultedFields);
    merged = defaults.decimalSeparator() == null ? merged : merged.withInheritedDecimal();
    return defaults.columns().isEmpty() ? merged : merged.withFieldNameFallback();
  }

  /**
   * A {@code dateOrder} says nothing about a run of digits, which would count as an epoch number
   * without its pattern.
   */
  private static boolean replacesTimeFormat(
      Map<String, String> explicit, Map<String, String> inherited) {
    return explicit.containsKey("dateOrder")
        && !TimePatterns.isDigitRun(inherited.getOrDefault("timeFormat", ""));
  }

  /** Returns the value of the header {@code Penstock-Exact-Options}. */
  public static String hashOptions(Map<String, String> declared) {
    return UUID.nameUUIDFromBytes(JsonMapper.shared().writeValueAsBytes(new TreeMap<>(declared)))
        .toString();
  }
}

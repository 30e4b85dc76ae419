package dev.penstock.connectors.schemaregistry;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.IngestorOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What an ingestor reads from one value of a message. Paths are relative to that value, so the
 * empty path is the value itself.
 *
 * @param rootTypesByPath the paths from the root, which also apply at {@code recordsPath}
 * @param recordsPath null if the value does not contain the records
 */
public record IngestorPaths(
    Map<String, Target> typesByPath,
    Map<String, Target> rootTypesByPath,
    @Nullable String recordsPath) {
  /**
   * The field that a path fills.
   *
   * @param isFallback whether the path is read only in a record that lacks the field's column
   * @param hasTimeFormat whether it is a timestamp whose text the ingestor reads with a pattern
   */
  public record Target(FieldType type, boolean isFallback, boolean hasTimeFormat) {
    public Target(FieldType type, boolean isFallback) {
      this(type, isFallback, false);
    }

    static final Target TEXT = new Target(FieldType.STRING, false);
  }

  public static final IngestorPaths NONE = new IngestorPaths(Map.of(), Map.of(), null);

  /** Returns the paths of a whole message. */
  public static IngestorPaths of(JsonNode ingestor, Schema schema) {
    Map<String, String> options = IngestorOptions.readOptions(ingestor.path("options"));
    options.putAll(IngestorOptions.readOptions(ingestor.path("source").path("options")));
    Map<String, Target> types = new HashMap<>();
    schema
        .fields()
        .forEach(field ->
            types.put(
                field.name(),
                createTarget(field, options.containsKey("column." + field.name()), options)));
    for (Field field : schema.fields()) {
      String column = options.get("column." + field.name());
      if (column != null) {
        types.put(column, createTarget(field, false, options));
      }
    }
    Map<String, Target> rootTypes = Map.copyOf(types);
    types.put("", Target.TEXT); // A key that is a single value is parsed as text.
    return new IngestorPaths(types, rootTypes, options.get("recordsPath"));
  }

  private static Target createTarget(Field field, boolean isFallback, Map<String, String> options) {
    return new Target(
        field.type(),
        isFallback,
        field.type() == FieldType.TIMESTAMP && options.containsKey("timeFormat"));
  }

  /** Returns whether a path that ends with {@code name} has a target with a time format. */
  boolean hasTimeFormat(String name) {
    return rootTypesByPath.entrySet().stream()
        .anyMatch(path -> path.getKey().endsWith(name) && path.getValue().hasTimeFormat());
  }

  /** Returns the field that the value fills, or null. */
  @Nullable Target findTarget() {
    return typesByPath.get("");
  }

  boolean isRecordsPath() {
    return "".equals(recordsPath);
  }

  /** Returns the paths of the member, map entry or array index {@code name}. */
  IngestorPaths selectMember(String name) {
    String memberRecordsPath = recordsPath == null ? null : removePrefix(recordsPath, name);
    Map<String, Target> types =
        new HashMap<>("".equals(memberRecordsPath) ? rootTypesByPath : Map.of());
    typesByPath.forEach((path, type) -> {
      String memberPath = removePrefix(path, name);
      if (memberPath != null) {
        types.put(memberPath, type);
      }
    });
    return new IngestorPaths(
        types, memberRecordsPath == null ? Map.of() : rootTypesByPath, memberRecordsPath);
  }

  /** Returns each name for which {@link #selectMember} does not equal {@link #NONE}. */
  Set<String> listMemberNames() {
    return Stream.concat(typesByPath.keySet().stream(), Stream.ofNullable(recordsPath))
        .flatMap(path ->
            IntStream.rangeClosed(1, path.length())
                .filter(end -> isNameEnd(path, end))
                .mapToObj(end -> path.substring(0, end)))
        .collect(Collectors.toSet());
  }

  private static @Nullable String removePrefix(String path, String name) {
    return !name.isEmpty() && path.startsWith(name) && isNameEnd(path, name.length())
        ? path.substring(Math.min(path.length(), name.length() + 1))
        : null;
  }

  private static boolean isNameEnd(String path, int index) {
    return index == path.length() || path.charAt(index) == '.' || path.charAt(index) == '_';
  }
}

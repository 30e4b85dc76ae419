package dev.penstock.core.format;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** The values in the first bytes of a JSON input, by their paths, such as {@code energy.total}. */
final class JsonSample {
  static final int MAX_ARRAY_LENGTH = 16;

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private final Map<String, List<JsonNode>> values = new LinkedHashMap<>();
  private final Set<String> containerPaths = new LinkedHashSet<>();
  private final Set<String> omittedPaths = new LinkedHashSet<>();
  private int rowCount;

  /** Reads {@code data}, whose last record may be truncated unless it is {@code complete}. */
  JsonSample(byte[] data, int start, boolean complete) {
    try (MappingIterator<JsonNode> objects =
        MAPPER.readerFor(JsonNode.class).readValues(data, start, data.length - start)) {
      for (; objects.hasNextValue(); rowCount++) {
        JsonNode object = objects.nextValue();
        if (object == null || !object.isObject()) {
          throw new FormatException("Record %d is not a JSON object".formatted(rowCount + 1));
        }
        object.forEachEntry(this::addValue);
      }
    } catch (JacksonException e) {
      if (complete || rowCount == 0) {
        throw new FormatException(
            "Malformed JSON in record %d: %s"
                .formatted(rowCount + 1, FormatException.escapeControls(e.getOriginalMessage())));
      }
    }
    values.keySet().removeAll(List.of("_id", "_revision"));
    values
        .entrySet()
        .removeIf(entry -> entry.getValue().isEmpty() && containerPaths.contains(entry.getKey()));
    values
        .keySet()
        .removeIf(
            path -> omittedPaths.stream().anyMatch(omitted -> path.startsWith(omitted + ".")));
    Set<String> emptyPaths = new HashSet<>(containerPaths);
    for (String path : values.keySet()) {
      for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
        emptyPaths.remove(path.substring(0, dot));
      }
    }
    containerPaths.stream().filter(emptyPaths::contains).forEach(omittedPaths::add);
  }

  /** Returns the values that are not null. */
  Map<String, List<JsonNode>> getValues() {
    return values;
  }

  /** Returns the paths of long arrays, and of containers that have no other values. */
  Set<String> getOmittedPaths() {
    return omittedPaths;
  }

  int getRowCount() {
    return rowCount;
  }

  private void addValue(String path, JsonNode value) {
    if (!value.isContainer()) {
      List<JsonNode> column = values.computeIfAbsent(path, _ -> new ArrayList<>());
      if (!value.isNull()) {
        column.add(value);
      }
    } else if (value.isArray() && value.size() > MAX_ARRAY_LENGTH) {
      omittedPaths.add(path);
    } else {
      containerPaths.add(path);
      value.forEachEntry((name, member) -> addValue(path + "." + name, member));
      for (int index = 0; value.isArray() && index < value.size(); index++) {
        addValue(path + "." + index, value.get(index));
      }
    }
  }
}

package dev.penstock.core.format;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** The values in the first bytes of a JSON input, by their paths, such as {@code energy.total}. */
final class JsonSample {

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private final Map<String, List<JsonNode>> values = new LinkedHashMap<>();
  private final List<JsonNode> objects = new ArrayList<>();
  private final String recordsPath;
  private final Set<String> indexedPaths = new LinkedHashSet<>();
  private final Set<String> textPaths = new LinkedHashSet<>();

  /** Reads {@code sample}, whose last record may be truncated unless it is {@code complete}. */
  JsonSample(byte[] sample, int start, boolean complete, @Nullable String requestedPath) {
    byte[] data = NonFiniteTokens.normalizeTokens(sample, start, sample.length);
    if (!complete) {
      data = SampleArrays.closeFirstObject(MAPPER, data);
    }
    try (MappingIterator<JsonNode> iterator = MAPPER.readerFor(JsonNode.class).readValues(data)) {
      while (iterator.hasNextValue()) {
        JsonNode object = iterator.nextValue();
        if (object == null || !object.isObject()) {
          throw new FormatException("Record %d is not a JSON object".formatted(objects.size() + 1));
        }
        objects.add(object.asObject().remove(List.of("_id", "_revision")));
      }
    } catch (JacksonException e) {
      if (complete || objects.isEmpty()) {
        throw new FormatException(
            "Malformed JSON in record %d: %s"
                .formatted(
                    objects.size() + 1, FormatException.escapeControls(e.getOriginalMessage())));
      }
    }
    recordsPath = requestedPath == null ? SampleArrays.findRecordsPath(objects) : requestedPath;
    if (!recordsPath.isEmpty()) {
      List<JsonNode> records = SampleArrays.expandRecords(objects, recordsPath);
      objects.clear();
      objects.addAll(records);
    }
    addMembers("", objects);
  }

  /** Returns the path of the array whose elements are the records, or an empty string. */
  String getRecordsPath() {
    return recordsPath;
  }

  /** Returns the values that are not null. */
  Map<String, List<JsonNode>> getValues() {
    return values;
  }

  /** Returns the paths of the arrays that have values for each index. */
  Set<String> getIndexedPaths() {
    return indexedPaths;
  }

  /** Returns the paths whose values are the text of arrays or objects. */
  Set<String> getTextPaths() {
    return textPaths;
  }

  int getRowCount() {
    return objects.size();
  }

  private void addMembers(String prefix, List<JsonNode> containers) {
    Map<String, List<JsonNode>> membersByName = new LinkedHashMap<>();
    BiConsumer<String, JsonNode> collector =
        (name, member) -> membersByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(member);
    for (JsonNode container : containers) {
      container.forEachEntry(collector);
      for (int index = 0; container.isArray() && index < container.size(); index++) {
        collector.accept(Integer.toString(index), container.get(index));
      }
    }
    membersByName.forEach((name, members) ->
        addValues(prefix + name, members.stream().filter(member -> !member.isNull()).toList()));
  }

  /** Containers that are long, always empty or mixed with other values have no fixed paths. */
  private void addValues(String path, List<JsonNode> members) {
    if (members.stream().noneMatch(JsonNode::isContainer)) {
      values.computeIfAbsent(path, _ -> new ArrayList<>()).addAll(members);
    } else if (members.stream().allMatch(JsonNode::isEmpty)
        || members.stream()
            .anyMatch(member ->
                !member.isContainer()
                    || (member.isArray() && member.size() > SampleArrays.MAX_INDEXED_LENGTH))) {
      textPaths.add(path);
      values.put(
          path,
          members.stream()
              .map(member -> member.isContainer() ? MAPPER.stringNode(member.toString()) : member)
              .toList());
    } else {
      if (members.stream().anyMatch(JsonNode::isArray)) {
        indexedPaths.add(path);
      }
      addMembers(path + ".", members);
    }
  }
}

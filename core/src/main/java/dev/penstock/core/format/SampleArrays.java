package dev.penstock.core.format;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Applies the option {@code recordsPath} to a sample for schema inference. */
final class SampleArrays {
  /** The longest array that gets a field for each index. */
  static final int MAX_INDEXED_LENGTH = 16;

  private SampleArrays() {}

  /** If {@code data} ends inside its first object, closes that after its last whole element. */
  static byte[] closeFirstObject(JsonMapper mapper, byte[] data) {
    int end = 0;
    int minDepth = Integer.MAX_VALUE;
    OutputBuffer brackets = new OutputBuffer();
    try (JsonParser parser = mapper.createParser(data)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        while (parser.nextToken() != null && !parser.streamReadContext().inRoot()) {
          TokenStreamContext context = parser.streamReadContext();
          // A deeper array replaces a short one that has ended, but not the one that contains it.
          minDepth = context.getNestingDepth() < minDepth ? Integer.MAX_VALUE : minDepth;
          if (context.inArray() && context.getNestingDepth() <= minDepth) {
            minDepth = context.getNestingDepth();
            parser.finishToken();
            end = (int) parser.currentLocation().getByteOffset();
            brackets.reset();
            for (; !context.inRoot(); context = context.getParent()) {
              brackets.writeByte(context.inArray() ? ']' : '}');
            }
          }
        }
      }
      return data;
    } catch (JacksonException _) {
      OutputBuffer closed = new OutputBuffer();
      closed.writeBytes(data, 0, end);
      closed.writeBytes(brackets.toByteArray());
      return end == 0 ? data : closed.toByteArray();
    }
  }

  /** Returns the only array of objects that is long or varies in length, or an empty string. */
  static String findRecordsPath(List<JsonNode> objects) {
    Map<String, List<JsonNode>> arraysByPath = new HashMap<>();
    objects.forEach(object -> collectArrays("", object, arraysByPath));
    arraysByPath.values().removeIf(arrays -> !holdsRecords(arrays));
    return arraysByPath.size() == 1 ? arraysByPath.keySet().iterator().next() : "";
  }

  /** Returns an object for each element at {@code path}, with the other members of its parent. */
  static List<JsonNode> expandRecords(List<JsonNode> objects, String path) {
    Set<String> parentNames = new HashSet<>();
    List<@Nullable JsonNode> arrays = new ArrayList<>();
    for (JsonNode object : objects) {
      arrays.add(removeContainer(object, path));
      if (arrays.getLast() != null) {
        parentNames.add(path);
        parentNames.addAll(object.propertyNames());
      }
    }
    if (parentNames.isEmpty()) {
      throw new FormatException("The sample has no array at " + FormatException.quote(path));
    }
    List<JsonNode> records = new ArrayList<>();
    List<ObjectNode> emptyParents = new ArrayList<>();
    for (int index = 0; index < objects.size(); index++) {
      ObjectNode parent = objects.get(index).asObject();
      JsonNode array = arrays.get(index);
      if (array == null) {
        records.add(parent);
        continue;
      }
      if (array.isEmpty() && !array.isObject()) {
        emptyParents.add(parent);
      }
      for (JsonNode element : array.isObject() ? List.of(array) : array.values()) {
        ObjectNode merged = parent.objectNode().setAll(parent);
        element.forEachEntry((name, value) ->
            merged.set(
                parentNames.contains(name)
                        || parentNames.contains(path.replace('.', '_') + "_" + name)
                    ? path + "." + name
                    : name,
                value));
        records.add(element.isObject() ? merged : merged.set(path, element));
      }
    }
    // The decoder also checks the members of an object without elements.
    for (ObjectNode parent : records.isEmpty() ? List.<ObjectNode>of() : emptyParents) {
      records.add(parent.objectNode().setAll(records.getFirst().asObject()).setAll(parent));
    }
    return records;
  }

  private static @Nullable JsonNode removeContainer(JsonNode object, String path) {
    if (object.path(path).isContainer() || object.path(path).isNull()) {
      return object.asObject().remove(path);
    }
    String[] parts = path.split("\\.", 2);
    JsonNode member = object.path(parts[0]);
    JsonNode removed =
        parts.length == 2 && member.isObject() ? removeContainer(member, parts[1]) : null;
    if (removed != null && member.isEmpty()) {
      object.asObject().remove(parts[0]);
    }
    return removed;
  }

  private static void collectArrays(
      String prefix, JsonNode object, Map<String, List<JsonNode>> arraysByPath) {
    object.forEachEntry((name, value) -> {
      if (!FormatException.escapeControls(name).equals(name) || name.contains(".")) {
        return;
      }
      if (value.isArray()) {
        arraysByPath.computeIfAbsent(prefix + name, _ -> new ArrayList<>()).add(value);
      } else {
        collectArrays(prefix + name + ".", value, arraysByPath);
      }
    });
  }

  private static boolean holdsRecords(List<JsonNode> arrays) {
    return arrays.stream().flatMap(JsonNode::valueStream).allMatch(JsonNode::isObject)
        && arrays.stream()
            .anyMatch(array ->
                array.size() > MAX_INDEXED_LENGTH || array.size() != arrays.getFirst().size());
  }
}

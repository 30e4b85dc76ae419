package dev.penstock.graph;

import dev.penstock.core.data.KeyFields;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Follows an ingestor's key through the steps that copy, overwrite and drop fields. */
final class KeyTracing {
  /** An expression that is one field, or its text. */
  private static final Pattern FIELD_COPY =
      Pattern.compile("\\s*(?:string\\(\\s*)?(?:(\\w+)|fields\\[[\"']([^\"']*)[\"']])\\s*\\)?\\s*");

  private KeyTracing() {}

  static boolean writesLineProtocol(NodeDefinition definition) {
    return definition.kind() == NodeKind.EMITTER
        && GraphJson.MAPPER
            .readTree(definition.logicJson())
            .path("format")
            .asString("")
            .equals("influx");
  }

  static KeyFields findKeyFields(FlowNode node, List<Flow.Link> links) {
    JsonNode logic = GraphJson.MAPPER.readTree(node.logicJson());
    if (node.kind() == NodeKind.INGESTOR) {
      return new KeyFields(List.of(logic.path("key").asString()));
    }
    Set<String> names = new TreeSet<>(mergeInputs(links).names());
    for (JsonNode step : logic.path("steps")) {
      Set<String> before = Set.copyOf(names);
      step.path("set")
          .forEachEntry((name, expression) -> {
            Matcher copy = FIELD_COPY.matcher(expression.asString(""));
            if (copy.matches() && before.contains(copy.group(copy.group(1) == null ? 2 : 1))) {
              names.add(name);
            } else if (!expression.asString("").contains(name)) {
              // A field that is normalized in place, as by trim(), usually still equals the key.
              names.remove(name);
            }
          });
      step.path("drop").forEach(name -> names.remove(name.asString()));
    }
    return new KeyFields(List.copyOf(names));
  }

  static KeyFields mergeInputs(List<Flow.Link> links) {
    return new KeyFields(
        links.stream()
            .flatMap(link -> link.source().getKeyFields().names().stream())
            .distinct()
            .sorted()
            .toList());
  }
}

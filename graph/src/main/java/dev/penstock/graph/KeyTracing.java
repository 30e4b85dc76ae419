package dev.penstock.graph;

import dev.penstock.core.Durations;
import dev.penstock.core.data.KeyFields;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Follows an ingestor's key and a window's bounds through the steps that copy, overwrite and drop
 * fields.
 */
final class KeyTracing {
  /** An expression that is one field, or its text. */
  private static final Pattern FIELD_COPY =
      Pattern.compile("\\s*(?:string\\(\\s*)?(?:(\\w+)|fields\\[[\"']([^\"']*)[\"']])\\s*\\)?\\s*");

  private static final Pattern WORD_SEPARATOR = Pattern.compile("\\W+");

  private static final Pattern NON_IDENTIFIER = Pattern.compile("\\W+");

  private KeyTracing() {}

  static boolean writesLineProtocol(String logicJson) {
    return GraphJson.MAPPER.readTree(logicJson).path("format").asString("").equals("influx");
  }

  static KeyFields findKeyFields(FlowNode node, List<Flow.Link> links) {
    JsonNode logic = GraphJson.MAPPER.readTree(node.logicJson());
    if (node.kind() == NodeKind.INGESTOR) {
      return new KeyFields(List.of(logic.path("key").asString()));
    }
    KeyFields input = mergeInputs(links);
    Set<String> names = new TreeSet<>(input.names());
    if (node.getLogic().relayKey() != null) {
      // The former keys still tell apart the records that have the same new key and time.
      names.add(node.getLogic().relayKey());
    }
    LinkedHashSet<String> boundNames = new LinkedHashSet<>(input.windowBoundNames());
    boolean followsWindow = input.followsWindow();
    long overlapNanos = input.overlapNanos();
    for (JsonNode step : logic.path("steps")) {
      traceCopies(step, names);
      List<String> computedNames = findComputedFields(step, boundNames);
      traceCopies(step, boundNames);
      computedNames.stream()
          .filter(name -> !boundNames.contains(name))
          .forEach(boundNames::addFirst);
      if (step.has("window")) {
        followsWindow = true;
        long sizeNanos = Durations.parseNanos(step.at("/window/size").asString("")).orElse(0);
        long slideNanos =
            Durations.parseNanos(step.at("/window/slide").asString("")).orElse(sizeNanos);
        if (slideNanos < sizeNanos) {
          // Earlier bounds are now fields of a first record, which several windows share.
          boundNames.clear();
        }
        List.of("windowEnd", "windowStart").forEach(boundNames::addLast);
        if (overlapNanos > 0 || slideNanos < sizeNanos) {
          overlapNanos += sizeNanos;
        }
      }
    }
    return new KeyFields(
        List.copyOf(names), followsWindow, List.copyOf(boundNames), overlapNanos, List.of());
  }

  /** Returns whether {@code flow} certainly gets all records of a key or none. */
  static boolean selectsWholeKeys(Flow flow, Set<Flow.Link> visitedLinks) {
    return flow.getLinks().stream()
        .filter(visitedLinks::add)
        .allMatch(link -> passesWholeKeys(link) && selectsWholeKeys(link.source(), visitedLinks));
  }

  private static boolean passesWholeKeys(Flow.Link link) {
    FlowNode node = link.source().getNode();
    JsonNode logic = GraphJson.MAPPER.readTree(node.logicJson());
    Set<String> otherNames = new HashSet<>(List.of("state", "fields"));
    node.inputSchema().fields().forEach(field -> otherNames.add(field.name()));
    mergeInputs(link.source().getLinks()).names().forEach(otherNames::remove);
    List<String> conditions = new ArrayList<>();
    for (JsonNode step : logic.path("steps")) {
      if (Stream.of("set", "filter", "drop", "state").noneMatch(step::has)) {
        return false;
      }
      otherNames.addAll(step.path("set").propertyNames());
      conditions.add(step.path("filter").asString(""));
    }
    if (link.route() != null) {
      logic.path("routes").forEach(route -> conditions.add(route.path("when").asString("")));
    }
    return conditions.stream()
        .flatMap(WORD_SEPARATOR::splitAsStream)
        .noneMatch(word -> otherNames.contains(word) || word.startsWith("_"));
  }

  static KeyFields mergeInputs(List<Flow.Link> links) {
    List<KeyFields> inputs = links.stream().map(link -> link.source().getKeyFields()).toList();
    return new KeyFields(
        inputs.stream().flatMap(input -> input.names().stream()).distinct().sorted().toList(),
        inputs.stream().anyMatch(KeyFields::followsWindow),
        inputs.stream().flatMap(input -> input.windowBoundNames().stream()).distinct().toList(),
        inputs.stream().mapToLong(KeyFields::overlapNanos).max().orElse(0),
        List.of());
  }

  /** Returns the fields that {@code step} sets from an expression with one of {@code names}. */
  private static List<String> findComputedFields(JsonNode step, Set<String> names) {
    return step.path("set")
        .propertyStream()
        .filter(field ->
            NON_IDENTIFIER.splitAsStream(field.getValue().asString("")).anyMatch(names::contains))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Adds to {@code names} the copies that {@code step} makes, and removes what it discards. */
  private static void traceCopies(JsonNode step, Set<String> names) {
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
}

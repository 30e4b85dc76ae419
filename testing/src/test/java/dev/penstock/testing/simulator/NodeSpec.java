package dev.penstock.testing.simulator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/**
 * A generated node. An index always has the same template, and a node reads only lower indexes.
 *
 * @param variant selects an ingestor's schema and partition count, a relay's durability, a
 *     junction's route or an emitter's format and {@code onReject}
 * @param destination an emitter's sink; 0 for other nodes
 * @param steps a junction's steps. It appends their variants and results to each record's path
 * @param isRenamed whether the node has the second of its two names, and {@code renamedFrom}
 */
record NodeSpec(
    int index,
    Template template,
    List<Input> inputs,
    int variant,
    int destination,
    String pin,
    List<StepSpec> steps,
    boolean isRenamed) {
  enum Template {
    INGESTOR,
    RELAY,
    JUNCTION,
    /** A junction whose last step is a window. */
    WINDOW,
    EMITTER,
    /** Delivers all outputs of one window to a sink of its own, from which checks learn them. */
    WINDOW_EMITTER
  }

  /** An edge; {@code route} is empty for all routes. */
  record Input(int index, String route) {
    boolean accepts(String selectedRoute) {
      return route.isEmpty() || route.equals(selectedRoute);
    }
  }

  static final String SELECTED_ROUTE = "selected";
  static final String DEFAULT_ROUTE = "default";
  static final int MAX_PARTITION_COUNT = 3;

  /** A junction of this variant divides the copies of an exploded record between its routes. */
  static final int COPY_ROUTING_VARIANT = 4;

  /** Ingestors whose indexes are equal modulo this number succeed each other at one site. */
  static final int MAX_SITE_COUNT = 10;

  NodeSpec(
      int index, Template template, List<Input> inputs, int variant, int destination, String pin) {
    this(index, template, inputs, variant, destination, pin, List.of(), false);
  }

  static String getNodeId(int index) {
    return "p" + index % 3 + ".n" + index;
  }

  String getNodeId() {
    return isRenamed ? "p" + index % 2 + ".r" + index : getNodeId(index);
  }

  static int getIndex(String nodeId) {
    return Integer.parseInt(nodeId.substring(nodeId.indexOf('.') + 2));
  }

  boolean isIngestor() {
    return template == Template.INGESTOR;
  }

  boolean isEmitter() {
    return template == Template.EMITTER || template == Template.WINDOW_EMITTER;
  }

  boolean isJunction() {
    return template == Template.JUNCTION || template == Template.WINDOW;
  }

  boolean routesCopies() {
    return template == Template.JUNCTION && variant == COPY_ROUTING_VARIANT;
  }

  int getSiteIndex() {
    return index % MAX_SITE_COUNT;
  }

  int getPartitionCount() {
    return 1 + variant / 2;
  }

  String getFormat() {
    return variant % 2 == 0 ? "json" : "csv";
  }

  /** Returns whether the node is an emitter with {@code onReject: deadLetter}. */
  boolean isolatesRejections() {
    return template == Template.EMITTER && variant >= 2;
  }

  /** Returns the route on which a junction emits a record: by its value, copy index or key. */
  String selectRoute(String key, long value, String path) {
    boolean isSelected =
        switch (variant) {
          case 0, 1 -> value % 2 == variant;
          case COPY_ROUTING_VARIANT -> path.contains("c1");
          default -> key.endsWith("-" + variant % 2);
        };
    return isSelected ? SELECTED_ROUTE : DEFAULT_ROUTE;
  }

  /** Returns the constant part of what a junction appends to a path. */
  String getTag() {
    return "/" + index + steps.stream().map(StepSpec::toString).collect(Collectors.joining());
  }

  NodeSpec withIndex(int newIndex) {
    return new NodeSpec(newIndex, template, inputs, variant, destination, pin, steps, false);
  }

  NodeSpec withInputs(List<Input> newInputs) {
    return new NodeSpec(
        index, template, List.copyOf(newInputs), variant, destination, pin, steps, isRenamed);
  }

  NodeSpec withVariant(int newVariant) {
    return new NodeSpec(index, template, inputs, newVariant, destination, pin, steps, isRenamed);
  }

  NodeSpec withDestination(int newDestination) {
    return new NodeSpec(index, template, inputs, variant, newDestination, pin, steps, isRenamed);
  }

  NodeSpec withPin(String newPin) {
    return new NodeSpec(index, template, inputs, variant, destination, newPin, steps, isRenamed);
  }

  NodeSpec withSteps(List<StepSpec> newSteps) {
    return new NodeSpec(
        index, template, inputs, variant, destination, pin, List.copyOf(newSteps), isRenamed);
  }

  NodeSpec withOtherName() {
    return new NodeSpec(index, template, inputs, variant, destination, pin, steps, !isRenamed);
  }

  String toDefinitionJson() {
    return toDefinitionJson(nodeIndex -> getNodeId(nodeIndex), false);
  }

  String toDefinitionJson(IntFunction<String> nodeIds, boolean hasSmallBacklog) {
    Map<String, Object> definition = new LinkedHashMap<>();
    if (!isIngestor()) {
      definition.put(
          "inputs",
          inputs.stream()
              .map(input ->
                  nodeIds.apply(input.index) + (input.route.isEmpty() ? "" : ":" + input.route))
              .toList());
    }
    if (isRenamed) {
      definition.put("renamedFrom", getNodeId(index));
    }
    if (!pin.isEmpty()) {
      definition.put("server", pin);
    }
    if (hasSmallBacklog && !isIngestor() && !isEmitter()) {
      definition.put("maxBacklog", "8KiB");
    }
    String common = JsonMapper.shared().writeValueAsString(definition).substring(1);
    return "{" + formatProperties().replace('`', '"') + (definition.isEmpty() ? "" : ",") + common;
  }

  static String formatSink(int destination) {
    return "{\"destination\":" + destination + "}";
  }

  @Override
  public String toString() {
    return "%s(variant=%d%s%s%s%s)"
        .formatted(
            isRenamed ? "RENAMED_" + template : template,
            variant,
            inputs.stream()
                .map(input -> " <" + input.index + (input.route.isEmpty() ? "" : ":" + input.route))
                .collect(Collectors.joining()),
            steps.isEmpty() ? "" : " " + steps,
            destination == 0 ? "" : " >" + destination,
            pin.isEmpty() ? "" : " @" + pin);
  }

  private String formatProperties() {
    return switch (template) {
      case INGESTOR ->
          "`kind`: `ingestor`, `key`: `key`, `partitions`: "
              + getPartitionCount()
              + ", `schema`: {`key`: `string`, `seq`: `int`, `value`: `int`, `time`: `timestamp`,"
              + " `path`: `string`, `padding`: `string`"
              + (variant % 2 == 0 ? "}" : ", `extra`: `int?`}");
      case RELAY ->
          "`kind`: `relay`, `durability`: `" + (variant % 2 == 0 ? "derived`" : "replicated`");
      case JUNCTION ->
          "`kind`: `junction`, `steps`: %s, `routes`: [{`name`: `%s`, `when`: `%s`}]"
              .formatted(
                  formatSteps(),
                  SELECTED_ROUTE,
                  switch (variant) {
                    case 0, 1 -> "value % 2 == " + variant;
                    case COPY_ROUTING_VARIANT -> "path.contains('c1')";
                    default -> "key.endsWith('-" + variant % 2 + "')";
                  });
      case WINDOW -> "`kind`: `junction`, `steps`: " + formatSteps();
      case EMITTER, WINDOW_EMITTER ->
          "`kind`: `emitter`, `format`: `"
              + getFormat()
              + "`, `sink`: "
              + formatSink(destination)
              + (isolatesRejections() ? ", `onReject`: `deadLetter`" : "");
    };
  }

  private List<String> formatSteps() {
    List<String> definitions = new ArrayList<>();
    StringBuilder path = new StringBuilder("path + '" + getTag() + "'");
    List<String> temporaryFields = new ArrayList<>();
    for (StepSpec step : steps) {
      definitions.add(step.formatDefinition(index));
      path.append(step.getTagExpression());
      if (step.type() == StepSpec.StepType.LOOKUP || step.type() == StepSpec.StepType.EXPLODE) {
        temporaryFields.add(step.type() == StepSpec.StepType.LOOKUP ? "`label`" : "`copy`");
      }
    }
    int endIndex = definitions.size() - (template == Template.WINDOW ? 1 : 0);
    if (!temporaryFields.isEmpty()) {
      definitions.add(endIndex, "{`drop`: " + temporaryFields + "}");
    }
    definitions.add(endIndex, "{`set`: {`path`: `" + path + "`}}");
    return definitions;
  }
}

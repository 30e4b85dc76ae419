package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.NodeSpec.Input;
import dev.penstock.testing.simulator.StreamGraph.RecordClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node of a {@link StreamGraph}. Without {@link StreamFeature#SWAPS}, it reads only nodes with
 * lower indexes.
 *
 * @param parameter the partition count of an ingestor or a keyed relay, an emitter's sink, and 0
 *     for other nodes
 * @param pin the preferred server, or empty
 */
record StreamNode(
    int index, Kind kind, List<Input> inputs, int parameter, Logic logic, String pin) {
  /** A power of two. A key's event times are permuted within blocks of this length. */
  static final int LATENESS_SECONDS = 4;

  static final Duration SHORT_IDLE_TIMEOUT = Duration.ofMillis(500);
  static final Duration SHORT_HOLD_TIME = Duration.ofMillis(700);

  enum Kind {
    INGESTOR,
    REPLICATED_RELAY,
    KEYED_RELAY,
    JUNCTION,
    EMITTER
  }

  /** The step that holds records. {@code seconds} is a window's size or a sort's lateness. */
  enum Holder {
    NONE(0),
    SORT_4(4),
    SORT_9(9),
    WINDOW_4(4),
    WINDOW_8(8),
    WINDOW_16(16);

    final int seconds;

    Holder(int seconds) {
      this.seconds = seconds;
    }

    boolean isSort() {
      return this == SORT_4 || this == SORT_9;
    }

    boolean isWindow() {
      return this != NONE && !isSort();
    }
  }

  /** The condition of a filter or a route. */
  enum Selector {
    ALL("meter >= 0"),
    FIRST_METER("meter < 1"),
    LOW_METERS("meter < 3"),
    HIGH_METERS("meter >= 3"),
    EVEN_TIMES("seconds % 2 == 0"),
    ODD_TIMES("seconds % 2 == 1");

    private final String expression;

    Selector(String expression) {
      this.expression = expression;
    }

    boolean dividesKeys() {
      return this == EVEN_TIMES || this == ODD_TIMES;
    }

    boolean selects(RecordClass records) {
      return switch (this) {
        case ALL -> true;
        case FIRST_METER -> records.meter() < 1;
        case LOW_METERS -> records.meter() < 3;
        case HIGH_METERS -> records.meter() >= 3;
        case EVEN_TIMES -> records.hasEvenTime();
        case ODD_TIMES -> !records.hasEvenTime();
      };
    }
  }

  /** A junction's steps, in this order. It writes {@code version} before and after the holder. */
  record Logic(int version, Selector filter, Holder holder, boolean hasCounter, Selector route) {
    static final Logic EMPTY = new Logic(0, Selector.ALL, Holder.NONE, false, Selector.ALL);

    Logic withNextVersion() {
      return new Logic(version + 1, filter, holder, hasCounter, route);
    }

    Logic withFilter(Selector newFilter) {
      return new Logic(version, newFilter, holder, hasCounter, route);
    }

    Logic withHolder(Holder newHolder) {
      return new Logic(version, filter, newHolder, hasCounter, route);
    }

    Logic withCounter(boolean newHasCounter) {
      return new Logic(version, filter, holder, newHasCounter, route);
    }

    Logic withRoute(Selector newRoute) {
      return new Logic(version, filter, holder, hasCounter, newRoute);
    }
  }

  static StreamNode createIngestor(int index, int partitionCount) {
    return new StreamNode(index, Kind.INGESTOR, List.of(), partitionCount, Logic.EMPTY, "");
  }

  static StreamNode createJunction(int index, List<Input> inputs, Logic logic) {
    return new StreamNode(index, Kind.JUNCTION, inputs, 0, logic, "");
  }

  static StreamNode createReplicatedRelay(int index, List<Input> inputs) {
    return new StreamNode(index, Kind.REPLICATED_RELAY, inputs, 0, Logic.EMPTY, "");
  }

  static StreamNode createEmitter(int index, List<Input> inputs, int sink) {
    return new StreamNode(index, Kind.EMITTER, inputs, sink, Logic.EMPTY, "");
  }

  /** Returns inputs that take all routes of the nodes with {@code indexes}. */
  static List<Input> createInputs(int... indexes) {
    return Arrays.stream(indexes).mapToObj(index -> new Input(index, "")).toList();
  }

  StreamNode withInputs(List<Input> newInputs) {
    return new StreamNode(
        index, kind, newInputs.stream().distinct().toList(), parameter, logic, pin);
  }

  StreamNode withLogic(Logic newLogic) {
    return new StreamNode(index, kind, inputs, parameter, newLogic, pin);
  }

  StreamNode withSink(int sink) {
    return new StreamNode(index, kind, inputs, sink, logic, pin);
  }

  StreamNode withPin(String newPin) {
    return new StreamNode(index, kind, inputs, parameter, logic, newPin);
  }

  /**
   * Returns whether this node is an ingestor that must be deleted and put again after {@code old}.
   */
  boolean replacesIngestor(StreamNode old) {
    return kind == Kind.INGESTOR && old != null && old.parameter != parameter;
  }

  boolean isEmitter() {
    return kind == Kind.EMITTER;
  }

  boolean isInner() {
    return kind != Kind.INGESTOR && kind != Kind.EMITTER;
  }

  boolean isKeyedRelay() {
    return kind == Kind.KEYED_RELAY;
  }

  boolean isJunction() {
    return kind == Kind.JUNCTION;
  }

  boolean hasWindow() {
    return logic.holder.isWindow();
  }

  boolean hasSort() {
    return logic.holder.isSort();
  }

  boolean hasHolder() {
    return logic.holder != Holder.NONE;
  }

  boolean isStateful() {
    return hasHolder() || logic.hasCounter;
  }

  boolean readsNode(int sourceIndex) {
    return inputs.stream().anyMatch(input -> input.index() == sourceIndex);
  }

  /** Returns the names of the node's sink or stateful steps. */
  List<String> listDestinations() {
    List<String> names = new ArrayList<>();
    if (isEmitter()) {
      names.add("sink" + parameter);
    }
    if (hasHolder()) {
      names.add(getHolderName());
    }
    if (logic.hasCounter) {
      names.add("counter" + index);
    }
    return names;
  }

  String getHolderName() {
    return (hasSort() ? "sort" : "window") + index;
  }

  /**
   * Returns what a junction appends to the field {@code path}, without the count that follows
   * {@code #}. A window replaces the path, so that it starts with {@code w}.
   */
  String getTag() {
    return isJunction() ? getInputTag() + getOutputTag() : "";
  }

  /** A kept window has the fields of an earlier version, so only its output tag has the version. */
  private String getInputTag() {
    return hasWindow()
        ? "w%d/%dv".formatted(logic.holder.seconds, index)
        : "/" + index + "v" + logic.version;
  }

  private String getOutputTag() {
    return "." + logic.version + (logic.hasCounter ? "#" : "");
  }

  String toDefinitionJson(Set<StreamFeature> features, StreamNames names) {
    List<String> properties = new ArrayList<>();
    properties.add(
        switch (kind) {
          case INGESTOR ->
              "`kind`: `ingestor`, `key`: `key`, `partitions`: %d, `schema`: %s"
                  .formatted(parameter, StreamCluster.SCHEMA_JSON);
          case REPLICATED_RELAY -> "`kind`: `relay`, `durability`: `replicated`";
          case KEYED_RELAY -> "`kind`: `relay`, `key`: `key`, `partitions`: " + parameter;
          case JUNCTION -> "`kind`: `junction`, `steps`: " + formatSteps(features);
          case EMITTER ->
              "`kind`: `emitter`, `sink`: " + NodeSpec.formatSink(names.getAddress(parameter));
        });
    if (logic.route != Selector.ALL) {
      properties.add(
          "`routes`: [{`name`: `%s`, `when`: `%s`}]"
              .formatted(NodeSpec.SELECTED_ROUTE, logic.route.expression));
    }
    if (kind != Kind.INGESTOR) {
      properties.add(
          "`inputs`: "
              + inputs.stream()
                  .map(input -> "`" + names.getNodeId(input.index()) + formatRoute(input) + "`")
                  .toList());
      if (!isEmitter() && features.contains(StreamFeature.SMALL_BACKLOGS)) {
        properties.add("`maxBacklog`: `8KiB`");
      }
    }
    if (!pin.isEmpty()) {
      properties.add("`server`: `" + pin + "`");
    }
    return ("{" + String.join(", ", properties) + "}").replace('`', '"');
  }

  private List<String> formatSteps(Set<StreamFeature> features) {
    List<String> steps = new ArrayList<>();
    if (logic.filter != Selector.ALL) {
      steps.add("{`filter`: `" + logic.filter.expression + "`}");
    }
    if (features.contains(StreamFeature.SCHEMA_EDITS)) {
      steps.add("{`set`: {`f%dv%d`: `seconds`}}".formatted(index, logic.version));
    }
    steps.add("{`set`: {`path`: `%s'%s'`}}".formatted(hasWindow() ? "" : "path + ", getInputTag()));
    String times =
        "`time`: `time`, `idleTimeout`: `%s`, `lateness`: `%ds`"
            .formatted(
                features.contains(StreamFeature.SHORT_IDLE_TIMEOUT)
                    ? SHORT_IDLE_TIMEOUT.toMillis() + "ms"
                    : "1d",
                hasSort() ? logic.holder.seconds : LATENESS_SECONDS);
    if (hasSort()) {
      String holdTime =
          features.contains(StreamFeature.SHORT_HOLD_TIME)
              ? ", `maxHoldTime`: `%dms`".formatted(SHORT_HOLD_TIME.toMillis())
              : "";
      steps.add("{`sort`: {" + times + holdTime + "}}");
    } else if (hasWindow()) {
      String onChange =
          features.contains(StreamFeature.KEEPING_STEPS) ? ", `onChange`: `keep`" : "";
      steps.add(
          "{`window`: {%s, `size`: `%ds`, `aggregates`: {`mask`: {`sum`: `mask`}}}}"
              .formatted(times + onChange, logic.holder.seconds));
      steps.add("{`set`: {`isPartial`: `partial`}}");
      steps.add("{`drop`: [`windowStart`, `windowEnd`, `recordCount`, `partial`]}");
    }
    if (logic.hasCounter) {
      steps.add("{`state`: {`n`: {`initial`: 0, `update`: `state.n + 1`}}}");
    }
    steps.add(
        "{`set`: {`path`: `path + '%s'%s`}}"
            .formatted(getOutputTag(), logic.hasCounter ? " + string(state.n)" : ""));
    return steps;
  }

  private static String formatRoute(Input input) {
    return input.route().isEmpty() ? "" : ":" + input.route();
  }

  @Override
  public String toString() {
    return Stream.of(
            isJunction() ? "v" + logic.version : kind + " " + parameter,
            logic.filter == Selector.ALL ? "" : "filter=" + logic.filter,
            hasHolder() ? logic.holder.name() : "",
            logic.hasCounter ? "COUNTER" : "",
            logic.route == Selector.ALL ? "" : "route=" + logic.route,
            inputs.stream()
                .map(input -> "<" + input.index() + formatRoute(input))
                .collect(Collectors.joining(" ")),
            pin.isEmpty() ? "" : "@" + pin)
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining(" ", "(", ")"));
  }
}

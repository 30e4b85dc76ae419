package dev.penstock.graph;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The structure of a node's {@code logicJson}.
 *
 * @param stepTypes a junction's step types in order, such as {@code filter}
 * @param holdingStep its {@code window} or {@code sort}, if it has one
 * @param laterStateSteps its {@code state}, {@code deduplicate} and {@code resample} steps that no
 *     holding step follows, which must not be modified
 * @param format an emitter's format, or empty if the definition has none
 * @param tags an emitter's {@code tags}
 * @param relayKey a relay's {@code key}, if it has one
 * @param writesDeadLetters whether an emitter has {@code onReject: deadLetter}
 */
public record NodeLogic(
    List<String> stepTypes,
    @Nullable HoldingStep holdingStep,
    List<JsonNode> laterStateSteps,
    String format,
    List<String> tags,
    @Nullable String relayKey,
    boolean writesDeadLetters) {
  private static final List<String> STATE_STEP_TYPES = List.of("state", "deduplicate", "resample");

  /** The keys are compared by identity, and an entry lives as long as its node version. */
  private static final LoadingCache<String, NodeLogic> CACHE =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(NodeLogic::parseLogic));

  /**
   * A {@code window}, a {@code sort} or a {@code silence}.
   *
   * @param keepsOnChange whether it has {@code onChange: keep}, also by default
   * @param properties the step's definition, which must not be modified
   */
  public record HoldingStep(
      boolean isSort, String timeField, boolean keepsOnChange, JsonNode properties) {}

  /** Parses each instance of {@code logicJson} once. */
  public static NodeLogic of(String logicJson) {
    return CACHE.getUnchecked(logicJson);
  }

  public boolean hasSort() {
    return holdingStep != null && holdingStep.isSort;
  }

  /**
   * Returns whether the node is a {@code sort} or a keyed relay, whose rows keep their identity.
   */
  public boolean reordersRecords() {
    return hasSort() || relayKey != null;
  }

  public boolean hasSilence() {
    return stepTypes.contains("silence");
  }

  /** A {@code silence} counts as a window, which holds the last record of its key. */
  public boolean hasWindow() {
    return holdingStep != null && !holdingStep.isSort;
  }

  /** Returns whether a step is a {@code state}, a {@code deduplicate} or a {@code resample}. */
  public boolean hasKeyedState() {
    return findLastStateIndex() >= 0;
  }

  /** Returns whether such a step precedes the holding step, or there is no holding step. */
  boolean hasEarlierState() {
    return stepTypes.stream().filter(STATE_STEP_TYPES::contains).count()
        > (holdingStep == null ? 0 : laterStateSteps.size());
  }

  /** Returns whether such a step follows the holding step. */
  public boolean hasLaterState() {
    return !laterStateSteps.isEmpty();
  }

  /** Returns whether the node has a {@code window} with {@code correctFor}. */
  public boolean correctsWindows() {
    return holdingStep != null && holdingStep.properties.has("correctFor");
  }

  int findHoldingIndex() {
    return stepTypes.indexOf(hasSort() ? "sort" : hasSilence() ? "silence" : "window");
  }

  int findLastStateIndex() {
    return STATE_STEP_TYPES.stream().mapToInt(stepTypes::lastIndexOf).max().orElseThrow();
  }

  private static NodeLogic parseLogic(String logicJson) {
    JsonNode logic = GraphJson.MAPPER.readTree(logicJson);
    HoldingStep holdingStep = null;
    List<JsonNode> laterStateSteps = new ArrayList<>();
    for (JsonNode step : logic.path("steps")) {
      JsonNode properties =
          step.get(step.has("sort") ? "sort" : step.has("silence") ? "silence" : "window");
      if (STATE_STEP_TYPES.stream().anyMatch(step::has)) {
        laterStateSteps.add(step);
      } else if (properties != null) {
        laterStateSteps.clear();
        holdingStep =
            new HoldingStep(
                step.has("sort"),
                properties.path("time").asString(""),
                properties
                        .path("onChange")
                        .asString(properties.has("gap") ? "keep" : "")
                        .equals("keep")
                    || properties.has("correctFor")
                    || step.has("silence"),
                properties);
      }
    }
    return new NodeLogic(
        logic.path("steps").valueStream().flatMap(step -> step.propertyNames().stream()).toList(),
        holdingStep,
        List.copyOf(laterStateSteps),
        logic.path("format").asString(""),
        logic.path("tags").valueStream().map(JsonNode::asString).toList(),
        logic.path("kind").asString("").equals("relay")
            ? logic.path("key").stringValue(null)
            : null,
        logic.path("onReject").asString("").equals("deadLetter"));
  }
}

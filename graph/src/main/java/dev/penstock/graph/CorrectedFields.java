package dev.penstock.graph;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Follows the corrections of a {@code resample} or a {@code window} through later steps. A
 * correction repeats an earlier record with other values. Expressions are compared by their words.
 */
final class CorrectedFields {
  private static final Pattern FIRST_VERSION =
      Pattern.compile("\\s*version\\s*==\\s*1\\s*(&&[^|?]*)?");

  /** A junction whose corrections are among the records, or null. */
  @Nullable String sourceId;

  /** The fields in which a correction can differ from the record that it supersedes. */
  private final Set<String> valueNames = new TreeSet<>();

  /** The fields whose sum over all versions of a record is its latest value. */
  private final Set<String> changeNames = new TreeSet<>();

  /** Names an expression that can fail on only some versions of an interval, or is null. */
  private @Nullable String failingPath;

  boolean hasChanges() {
    return !changeNames.isEmpty();
  }

  void addInput(CorrectedFields input) {
    failingPath = failingPath == null ? input.failingPath : failingPath;
    sourceId = sourceId == null ? input.sourceId : sourceId;
    valueNames.addAll(input.valueNames);
    changeNames.addAll(input.changeNames);
    changeNames.removeAll(valueNames);
  }

  /** Returns whether {@code logic} can have another result for a correction. */
  boolean isCorrected(JsonNode logic) {
    return readsAny(logic, valueNames) || readsAny(logic, changeNames);
  }

  /** Returns whether the results of {@code expression} for all versions may be added. */
  boolean isDifference(JsonNode expression) {
    return readsAny(expression, changeNames) && !readsAny(expression, valueNames);
  }

  String formatAdvice() {
    if (failingPath != null) {
      return failingPath
          + " can fail on one version, whose 'change' the sum would then lack; guard it with a condition, or move it into the junction of the resample, before any sort";
    }
    return changeNames.isEmpty()
        ? "read the records from before that junction, or sum the field 'change' of a resample that no filter or route on corrected values follows; a filter on a field of the read belongs before the resample"
        : "sum '%s', the difference from the previous version, and combine it only with the key, the interval's bounds or a lookup by those"
            .formatted(changeNames.iterator().next());
  }

  /**
   * Updates the fields to those of the output of {@code step}, which belongs to {@code nodeId}.
   *
   * @param readNames the fields of its input that can differ within a key. Each version from a
   *     {@code resample} has those of another read
   */
  void applyStep(JsonNode step, String nodeId, Set<String> readNames) {
    Set<String> writtenNames = LogCounts.listWrittenNames(step);
    writtenNames.remove("");
    if (step.has("window") || step.has("resample")) {
      clearFields();
      if (step.path("window").has("correctFor") || step.path("resample").has("correctFor")) {
        sourceId = nodeId;
        valueNames.addAll(writtenNames);
        valueNames.addAll(step.has("resample") ? readNames : Set.of());
        valueNames.removeAll(Set.of("windowStart", "windowEnd", "intervalStart", "intervalEnd"));
        if (step.has("resample")) {
          valueNames.remove("change");
          changeNames.add("change");
        }
      }
    } else if (FIRST_VERSION.matcher(step.path("filter").asString("")).matches()) {
      clearFields();
    } else if (step.has("filter")) {
      applyCondition(step.get("filter"));
    } else if (step.has("set") || step.has("drop")) {
      applyAssignments(step.path("set"), writtenNames);
    } else if (isCorrected(step)) {
      valueNames.addAll(writtenNames);
      step.path("state").propertyNames().forEach(name -> valueNames.add("state." + name));
    }
  }

  /** A condition that passes only some versions of a record breaks the sum of their differences. */
  void applyCondition(JsonNode condition) {
    if (isCorrected(condition)
        && !changeNames.contains(
            condition.asString("").replaceFirst("!=\\s*0(\\.0)?\\s*$", "").strip())) {
      valueNames.addAll(changeNames);
      changeNames.clear();
    }
  }

  /** A failure that depends on {@code fieldNames} passes only some versions, as a filter does. */
  void applyFailure(String path, Set<String> fieldNames) {
    if (hasChanges()
        && fieldNames.stream()
            .anyMatch(name -> valueNames.contains(name) || changeNames.contains(name))) {
      failingPath = path;
      valueNames.addAll(changeNames);
      changeNames.clear();
    }
  }

  private void applyAssignments(JsonNode expressions, Set<String> writtenNames) {
    Map<String, Set<String>> targets = new HashMap<>();
    expressions.forEachEntry((name, expression) -> {
      if (isCorrected(expression)) {
        targets.put(name, isDifference(expression) ? changeNames : valueNames);
      }
    });
    valueNames.removeAll(writtenNames);
    changeNames.removeAll(writtenNames);
    targets.forEach((name, target) -> target.add(name));
  }

  private void clearFields() {
    sourceId = null;
    failingPath = null;
    valueNames.clear();
    changeNames.clear();
  }

  static boolean readsAny(JsonNode logic, Set<String> names) {
    Set<String> words =
        names.isEmpty() ? Set.of() : Set.copyOf(RecordSelections.findInputWords(logic));
    return names.stream().anyMatch(name -> words.containsAll(RecordSelections.findWords(name)));
  }
}

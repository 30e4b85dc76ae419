package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.RunChecker.removeSuffix;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.testing.simulator.ExpectedResults.Arrival;
import dev.penstock.testing.simulator.RunHistory.Reading;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares each node's dead letters with its failures and rejections. */
final class DeadLetterChecker {
  private final Map<Integer, List<String>> lettersByNode = new TreeMap<>();
  private final Map<Integer, List<String>> unexplainedByNode = new TreeMap<>();

  DeadLetterChecker(RunHistory history) {
    history.deadLetters.forEach((index, letters) -> {
      lettersByNode.put(index, letters.stream().map(DeadLetterChecker::describeLetter).toList());
      unexplainedByNode.put(index, new ArrayList<>(lettersByNode.get(index)));
    });
  }

  /**
   * Under one name, an emitter stores a rejected output once, however often it has delivered it.
   */
  static void requireDistinctLetters(List<RecordFailure> letters) {
    Set<List<String>> contents = new HashSet<>();
    for (RecordFailure letter : letters) {
      if (!contents.add(List.of(letter.id(), letter.dataJson()))) {
        throw new AssertionError("P1: repeated dead letter " + letter);
      }
    }
  }

  boolean hasLetter(Arrival failure) {
    return lettersByNode.get(failure.node().index()).contains(describeLetter(failure));
  }

  /** Takes one letter for {@code failure}, and throws if none remains. */
  void requireLetter(Arrival failure) {
    if (!unexplainedByNode.get(failure.node().index()).remove(describeLetter(failure))) {
      throw new AssertionError("P1: no dead letter for " + RunChecker.describe(failure));
    }
  }

  /** Takes all letters for a failure in a reprocess, which each of its emitters writes. */
  void allowLetter(Arrival failure) {
    unexplainedByNode.get(failure.node().index()).removeIf(describeLetter(failure)::equals);
  }

  /** Takes the letters of a rejected output, of which a reprocess can give several versions. */
  void allowLetter(RunHistory.Output output) {
    String origin = output.getWindowIndex() == 0 ? removeSuffix(output.id()) : "window";
    Map<String, Object> fields = output.fields();
    unexplainedByNode
        .get(NodeSpec.getIndex(output.nodeId()))
        .removeIf(
            List.of(
                        fields.get("key"),
                        fields.get("seq"),
                        origin,
                        output.revision(),
                        fields.get("path"))
                    .toString()
                ::equals);
  }

  void requireNoOtherLetters() {
    unexplainedByNode.forEach((index, letters) ->
        RunChecker.requireEqual(
            "P1: further dead letters of " + NodeSpec.getNodeId(index), List.of(), letters));
  }

  private static String describeLetter(Arrival failure) {
    Reading reading = failure.entry().reading();
    String origin = failure.entry().windowIndex() == 0 ? reading.id : "window";
    return List.of(
            reading.key, reading.sequence, origin, failure.entry().revision(), failure.path())
        .toString();
  }

  private static String describeLetter(RecordFailure letter) {
    JsonNode data = JsonMapper.shared().readTree(letter.dataJson());
    return List.of(
            data.path("key").asString(),
            data.path("seq").asLong(),
            data.hasNonNull("windowIndex") ? "window" : removeSuffix(letter.id()),
            letter.revision(),
            data.path("path").asString())
        .toString();
  }
}

package dev.penstock.cli.repair;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/**
 * The option of the commands that run earlier records through the current inputs, as a picocli
 * mixin.
 */
final class InputSuffixOption {
  @Option(
      names = "--input-suffix",
      paramLabel = "NODE/INPUT=SUFFIX",
      description = "What one input appends to the ids of these records. Can be repeated.")
  private Map<String, String> suffixesByInput = new LinkedHashMap<>();

  void addToBody(ObjectNode body) {
    suffixesByInput.forEach(
        (input, suffix) -> body.withObjectProperty("inputSuffixes").put(input, suffix));
  }
}

package dev.penstock.cli.repair;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The option of the commands that deliver earlier records, as a picocli mixin. */
final class IdSuffixOption {
  @Option(
      names = "--id-suffix",
      paramLabel = "SUFFIX",
      description = "What the emitter appends to the ids of these records: '' or /text.")
  private @Nullable String value;

  void addToBody(ObjectNode body) {
    body.put("idSuffix", value);
  }
}

package dev.penstock.cli.repair;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that deliver earlier records, as a picocli mixin. */
final class IdSuffixOption {
  @Option(
      names = "--id-suffix",
      paramLabel = "SUFFIX",
      description =
          "What the emitter appends to the ids of records from revisions in which it did not have this sink: '' or /text.")
  @Nullable String value;
}

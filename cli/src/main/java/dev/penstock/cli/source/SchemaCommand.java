package dev.penstock.cli.source;

import dev.penstock.cli.terminal.OutputOption;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.core.format.SchemaDraft;
import dev.penstock.core.format.SchemaInference;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The {@code schema} commands. */
@Command(description = "Work with schemas.", subcommands = SchemaCommand.Infer.class)
public final class SchemaCommand {
  /** The {@code schema infer} command. */
  @Command(
      name = "infer",
      description = "Draft a graph file with an ingestor for a CSV or JSON file.")
  static final class Infer implements Callable<Integer> {
    private static final int SAMPLE_BYTES = 4 << 20;

    /** Accepted so that scripts can pass it to every command; no cluster is contacted. */
    @SuppressWarnings("UnusedVariable")
    @Option(names = "--cluster", hidden = true)
    private @Nullable Path cluster;

    @Mixin private OutputOption output;
    @Spec private CommandSpec spec;

    @Parameters(
        paramLabel = "FILE",
        description = "The input, which may be gzip, or - for standard input.")
    private Path path;

    @Option(
        names = "--format",
        description = "csv or json. Default: by the extension or the first bytes.")
    private @Nullable String format;

    @Option(
        names = "--node",
        paramLabel = "ID",
        description = "The ingestor's id. Default: files.readings.")
    private String nodeId = "files.readings";

    @Option(
        names = "--has-header",
        description = "Take the first CSV row as the header, even if it looks like a record.")
    private boolean hasHeader;

    @Option(
        names = "--records-path",
        paramLabel = "PATH",
        description =
            "The JSON array whose elements are the records, or '' for none. Default: the only array of objects that is long or varies in length.")
    private @Nullable String recordsPath;

    @Override
    public Integer call() throws IOException {
      if (!nodeId.matches("\\w[\\w-]*\\.\\w[\\w-]*")) {
        throw new IllegalArgumentException("Expected PIPELINE.NODE: --node=" + nodeId);
      }
      SchemaDraft draft;
      try (RecordInput input = RecordInput.open(path, format)) {
        byte[] sample = input.stream().readNBytes(SAMPLE_BYTES);
        draft =
            SchemaInference.inferSchema(
                input.format(), sample, sample.length < SAMPLE_BYTES, hasHeader, recordsPath);
      }
      Terminal terminal = new Terminal(spec.commandLine());
      draft.warnings().forEach(warning -> terminal.printError("Warning: " + warning));
      if (output.isJson()) {
        ObjectNode document = JsonMapper.shared().createObjectNode().put("key", draft.keyField());
        draft
            .schema()
            .fields()
            .forEach(field ->
                document.withObjectProperty("schema").put(field.name(), field.getTypeName()));
        draft.warnings().forEach(document.putArray("warnings")::add);
        terminal.printJson(
            document.set("options", JsonMapper.shared().valueToTree(draft.options())));
      } else {
        terminal.printLines(formatGraphFile(draft));
      }
      return 0;
    }

    private static String quoteForShell(String word) {
      return word.matches("[\\w.=#+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    private String formatGraphFile(SchemaDraft draft) {
      String[] names = nodeId.split("\\.", 2);
      String options =
          draft.options().entrySet().stream()
              .map(option -> " -o " + quoteForShell(option.toString()))
              .collect(Collectors.joining());
      String fields =
          draft.schema().fields().stream()
              .map(field -> "          %s: %s\n".formatted(field.name(), field.getTypeName()))
              .collect(Collectors.joining());
      String warnings =
          draft.warnings().stream()
              .map(warning -> "# Warning: " + warning + "\n")
              .collect(Collectors.joining());
      return warnings
          + """
          # Inferred from the first %d records. Check the key, the types and the optional fields.
          # Apply this file, replace the words in upper case below, and run:
          #   penstock send %s FILE%s
          pipelines:
            %s:
              nodes:
                %s:
                  kind: ingestor
                  key: %s
                  schema:
          """
              .formatted(draft.rowCount(), nodeId, options, names[0], names[1], draft.keyField())
          + fields
          + formatIngestorOptions(draft);
    }

    private static String formatIngestorOptions(SchemaDraft draft) {
      String options =
          draft.selectIngestorOptions().entrySet().stream()
              .map(option ->
                  "          %s: %s\n"
                      .formatted(
                          option.getKey(),
                          JsonMapper.shared().writeValueAsString(option.getValue())))
              .collect(Collectors.joining());
      return options.isEmpty() ? "" : "        options:\n" + options;
    }
  }
}

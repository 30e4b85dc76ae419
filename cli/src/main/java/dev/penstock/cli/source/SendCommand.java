package dev.penstock.cli.source;

import dev.penstock.cli.terminal.ClusterOption;
import dev.penstock.cli.terminal.OutputOption;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** The {@code send} command. */
@Command(
    description = {
      "Send a file or standard input to an ingestor.",
      "A file is checked in full before anything is sent. After an interruption, the same command resumes without duplicates."
    },
    footer = {
      "%nOptions for -o, which override the ingestor's (see docs/formats.md):",
      "  timeZone=ZONE             the zone of times that have no offset",
      "  repeatedHour=first|second|ordered",
      "                            local times that occur twice in a year",
      "  series=FIELD,FIELD        the fields that identify a series, for ordered",
      "  dateOrder=dmy|mdy|ymd     dates such as 01/02/2026",
      "  epochUnit=s|ms|us|ns      the unit of numeric timestamps",
      "  timeFormat=PATTERN        times in another form, such as yyyyMMddHH",
      "  decimal=point|comma       numbers such as 1.234",
      "  nullValues=A,B            the texts that mean a missing value",
      "  constant.FIELD=VALUE      a field that the input lacks",
      "  column.FIELD=NAME|#N      the column of a field, or its path in JSON",
      "  numbersAsStrings=true     accept a JSON number for a string field",
      "  nestedAsStrings=true      accept a JSON array or object for a string field",
      "  recordsPath=PATH          one record for each element of this JSON array",
      "  ignoreElements=PATH,PATH  discard the elements that fill no field",
      "  ignoreUnknown=true        discard columns that are not in the schema",
      "  allowNonFinite=true       accept NaN and Infinity",
      "  delimiter=comma|semicolon|tab|pipe, headerLine=N"
    })
public final class SendCommand implements Callable<Integer> {
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  @Mixin private ClusterOption cluster;
  @Mixin private OutputOption output;
  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "INGESTOR",
      description = "The ingestor, such as north.meters.")
  private String ingestorId;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "The input, which may be gzip, or - for standard input.")
  private Path path;

  @Option(
      names = "--format",
      description =
          "json, csv, binary, avro or influx. Default: by the extension or the first bytes.")
  private @Nullable String format;

  @Option(
      names = {"-o", "--option"},
      paramLabel = "NAME=VALUE",
      description = "How to read the input; see below.")
  private Map<String, String> options = new LinkedHashMap<>();

  @Option(names = "--again", description = "Send the whole file, even if it was sent before.")
  private boolean again;

  @Option(
      names = "--growing",
      description =
          "The file is still being written: leave a last line without a line end for a later run.")
  private boolean isGrowing;

  @Option(
      names = "--retry-seconds",
      paramLabel = "N",
      description = "How long to retry one request. Default: 600.")
  private int retrySeconds = 600;

  @Option(
      names = "--state-dir",
      paramLabel = "DIRECTORY",
      description =
          "Where progress is kept. Default: penstock/send in XDG_STATE_HOME or ~/.local/state.")
  private @Nullable Path stateDirectory;

  private long lastProgressNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException {
    Terminal terminal = new Terminal(spec.commandLine());
    ClusterFile clusterFile = cluster.readClusterFile();
    Sender.Result result;
    try (ClusterDestination destination =
        new ClusterDestination(clusterFile, ingestorId, Duration.ofSeconds(retrySeconds))) {
      Sender sender =
          new Sender(destination, path, format, options, text -> printProgress(terminal, text));
      if (RecordInput.isStandardInput(path) || (Files.exists(path) && !Files.isRegularFile(path))) {
        if (isGrowing) {
          throw new IllegalArgumentException(
              "--growing needs a regular file, because a pipe cannot resume: " + path);
        }
        result = sender.sendStream();
      } else {
        destination.rejectLaterRestores();
        try (CheckpointFile checkpoints =
            new CheckpointDirectory(
                    getStateDirectory(),
                    destination.getClusterId(),
                    destination,
                    clusterFile.token(),
                    path)
                .openCheckpoint(again)) {
          result =
              sender.sendFile(
                  checkpoints, again, isGrowing, text -> terminal.printError("warning: " + text));
        }
      }
    }
    if (output.isJson()) {
      terminal.printJson(
          JsonMapper.shared()
              .createObjectNode()
              .put("ingestor", ingestorId)
              .put("accepted", result.sentCount())
              .put("skipped", result.skippedCount()));
    } else {
      terminal.printLine("Sent %d records to %s.".formatted(result.sentCount(), ingestorId));
      if (result.skippedCount() > 0) {
        terminal.printLine(
            "Skipped %d records that an earlier run sent; --again sends the whole file."
                .formatted(result.skippedCount()));
      }
    }
    return 0;
  }

  private void printProgress(Terminal terminal, String text) {
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = System.nanoTime();
      terminal.printError(text);
    }
  }

  private Path getStateDirectory() {
    if (stateDirectory != null) {
      return stateDirectory;
    }
    String stateHome = Objects.requireNonNullElse(System.getenv("XDG_STATE_HOME"), "");
    String home =
        Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    return (stateHome.isEmpty() ? Path.of(home, ".local", "state") : Path.of(stateHome))
        .resolve("penstock", "send");
  }
}

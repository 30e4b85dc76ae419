package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.GraphJson;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code penstock table}. */
@Command(
    description = "Upload and download lookup tables.",
    subcommands = {TableCommand.Upload.class, TableCommand.Download.class})
public final class TableCommand {
  @Command(
      name = "upload",
      description = "Store a CSV file, and print the name that a lookup step uses for it.")
  static final class Upload extends ApiCommand {
    @Parameters(paramLabel = "FILE", description = "A CSV file with a header row.")
    private Path path = Path.of("");

    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      LocalTables tables = new LocalTables();
      String name = tables.addFile(path);
      tables.uploadTables(api);
      if (isJson()) {
        terminal.printJson(GraphJson.MAPPER.createObjectNode().put("table", name));
      } else {
        terminal.printLine(name);
      }
      return 0;
    }
  }

  @Command(name = "download", description = "Write a stored table, exactly as it was uploaded.")
  static final class Download extends ApiCommand {
    @Parameters(index = "0", paramLabel = "TABLE", description = "Its name: sha256: and the hash.")
    private String name = "";

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "FILE",
        description = "Default: standard output.")
    private @Nullable Path path;

    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      Path temporary = Files.createTempFile("penstock-table", ".csv");
      try {
        api.downloadFile("GET", "/v1/tables/" + ApiClient.encode(name), temporary);
        try (OutputStream file = path == null ? null : Files.newOutputStream(path)) {
          Files.copy(temporary, file == null ? System.out : file);
        }
        return terminal.hasOutputFailed() ? 1 : 0;
      } finally {
        Files.delete(temporary);
      }
    }
  }
}

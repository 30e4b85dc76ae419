package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.GraphJson;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code penstock table}. */
@Command(description = "Upload lookup tables.", subcommands = TableCommand.Upload.class)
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
}

package dev.penstock.cli.admin;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.ConfirmationOption;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.server.backup.ArchivePart;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code penstock restore}. */
@Command(description = "Load a backup into a new cluster, which then continues from it.")
@SuppressWarnings("NullAway.Init")
public final class RestoreCommand extends ApiCommand {
  @Parameters(paramLabel = "FILE", description = "An archive that 'penstock backup' has written.")
  private Path path = Path.of("");

  @Mixin private ConfirmationOption confirmation;

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    ArchivePart.Manifest manifest = BackupCommand.verifyFile(path);
    String subject =
        "revision %d as of %s"
            .formatted(manifest.revision(), Instant.EPOCH.plusNanos(manifest.cutNanos()));
    confirmation.requireConfirmation(
        terminal,
        "Its sources and sinks start at once, beside any other cluster's. Restore "
            + subject
            + "?");
    JsonNode result = api.uploadFile("/v1/restore", path);
    if (!isJson()) {
      terminal.printLine("Restored " + subject + ". The ingestors had accepted:");
    }
    return printList(terminal, result, "ingestors", List.of("id", "records", "nextIds"));
  }
}

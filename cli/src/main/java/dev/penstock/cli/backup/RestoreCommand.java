package dev.penstock.cli.backup;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.ConfirmationOption;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.connectors.s3.S3File;
import dev.penstock.server.backup.ArchivePart;
import dev.penstock.server.backup.ArchiveReader;
import dev.penstock.server.backup.ArchiveSummary;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code penstock restore}. */
@Command(description = "Load a backup into a new cluster, which then continues from it.")
public final class RestoreCommand extends ApiCommand {
  private static final int MAX_PRINTED_TOKEN_COUNT = 50;

  @Parameters(
      paramLabel = "PATH",
      description = "An archive of 'penstock backup', or a directory for its newest one.")
  private String path = "";

  @Option(
      names = "--dry-run",
      description = "Only verify the archive, and print what the ingestors had accepted.")
  private boolean isDryRun;

  @Mixin private ConfirmationOption confirmation = new ConfirmationOption();

  @Mixin private S3Option s3 = new S3Option();

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    try (S3File object = s3.openFile(path)) {
      return object == null ? restoreFile(api, terminal) : restoreObject(api, terminal, object);
    }
  }

  private int restoreFile(ApiClient api, Terminal terminal) throws IOException {
    Path file = ArchiveFiles.findArchive(Path.of(path));
    ArchivePart.Manifest manifest;
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      manifest = ArchiveReader.verifyArchive(input, _ -> {});
    }
    return uploadArchive(api, terminal, file, manifest);
  }

  private int restoreObject(ApiClient api, Terminal terminal, S3File object) throws IOException {
    Path file = ArchiveFiles.createTemporary(Path.of(""));
    try {
      return uploadArchive(
          api,
          terminal,
          file,
          new Transfer(terminal, "Downloading").downloadArchive(object::openObject, file));
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private int uploadArchive(
      ApiClient api, Terminal terminal, Path file, ArchivePart.Manifest manifest)
      throws IOException {
    String subject = "revision %d as of %s".formatted(manifest.revision(), manifest.getCutTime());
    if (isDryRun) {
      try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
        return printResult(
            terminal, "The archive has " + subject, ArchiveSummary.summarizeArchive(input));
      }
    }
    confirmation.requireConfirmation(
        terminal,
        "Its sources and sinks start at once, beside any other cluster's, and tokens that were revoked since are valid again. Restore "
            + subject
            + "?");
    Transfer transfer = new Transfer(terminal, "Restoring");
    JsonNode result =
        transfer.runAttempts(() -> {
          try (InputStream input = transfer.openFile(file);
              InputStream response =
                  api.postStream(
                      "/v1/restore", HttpRequest.BodyPublishers.ofInputStream(() -> input))) {
            return JsonMapper.shared().readTree(response.readAllBytes());
          }
        });
    return printResult(terminal, "Restored " + subject, result);
  }

  private int printResult(Terminal terminal, String headline, JsonNode result) {
    if (!isJson()) {
      terminal.printLine(headline + ". The ingestors had accepted:");
    }
    int exitCode = printList(terminal, result, "ingestors", List.of("id", "records", "nextIds"));
    JsonNode tokens = result.path("tokens");
    if (!isJson() && !tokens.isEmpty()) {
      terminal.printLine(
          "The backup's %d tokens are valid after a restore, also those revoked since the cut; revoke those again: %s%s"
              .formatted(
                  tokens.size(),
                  tokens
                      .valueStream()
                      .limit(MAX_PRINTED_TOKEN_COUNT)
                      .map(JsonNode::asString)
                      .collect(Collectors.joining(", ")),
                  tokens.size() > MAX_PRINTED_TOKEN_COUNT
                      ? ", ... (--output json lists all)"
                      : ""));
    }
    return exitCode;
  }
}

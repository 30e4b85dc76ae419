package dev.penstock.cli.admin;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.GraphJson;
import dev.penstock.server.backup.ArchivePart;
import dev.penstock.server.backup.ArchiveReader;
import dev.penstock.server.backup.InvalidArchiveException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code penstock backup}. */
@Command(
    description = "Write the graph, its history, tables, tokens, state and backlogs to an archive.")
public final class BackupCommand extends ApiCommand {
  private static final int MAX_ATTEMPT_COUNT = 3;

  @Parameters(
      paramLabel = "FILE",
      description = "The archive. It is replaced only by a complete one.")
  private Path path = Path.of("");

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    if (Files.isDirectory(path)) {
      throw new IOException("FILE is a directory: " + path);
    }
    Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
    // Only its owner can read a temporary file, and the archive holds records.
    Path temporary = Files.createTempFile(directory, ".backup", ".tmp");
    try {
      ArchivePart.Manifest manifest = downloadArchive(api, terminal, temporary);
      syncFile(temporary);
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      syncFile(directory);
      String time = Instant.EPOCH.plusNanos(manifest.cutNanos()).toString();
      long sizeBytes = Files.size(path);
      if (isJson()) {
        terminal.printJson(
            GraphJson.MAPPER
                .createObjectNode()
                .put("revision", manifest.revision())
                .put("time", time)
                .put("sizeBytes", sizeBytes));
      } else {
        terminal.printLine(
            "Backed up revision %d as of %s: %d bytes in %s"
                .formatted(manifest.revision(), time, sizeBytes, path));
      }
      return 0;
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** A failover or a change can remove entries before they are copied, so it starts again then. */
  private static ArchivePart.Manifest downloadArchive(ApiClient api, Terminal terminal, Path file)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      api.downloadFile("POST", "/v1/backup", file);
      try {
        return verifyFile(file);
      } catch (InvalidArchiveException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        terminal.printError(e.getMessage() + ". Starting again.");
      }
    }
  }

  static ArchivePart.Manifest verifyFile(Path file) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      return ArchiveReader.verifyArchive(input);
    }
  }

  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }
}

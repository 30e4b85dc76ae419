package dev.penstock.cli.backup;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.connectors.s3.S3File;
import dev.penstock.server.backup.ArchivePart;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** {@code penstock backup}. */
@Command(
    description = "Write the graph, its history, tables, tokens, state and backlogs to an archive.")
public final class BackupCommand extends ApiCommand {
  @Parameters(
      paramLabel = "PATH",
      description =
          "The archive, which only a complete one replaces, or a directory for a new one.")
  private String path = "";

  @Option(
      names = "--max-pause",
      paramLabel = "DURATION",
      description = "How long one attempt to cut the cluster may delay records. Default: 80ms.")
  private @Nullable String maxPause;

  @Mixin private S3Option s3 = new S3Option();

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    try (S3File object = s3.openFile(path)) {
      if (object == null) {
        backUpToFile(api, terminal);
      } else {
        backUpToObject(api, terminal, object);
      }
    }
    return 0;
  }

  /** A local copy keeps a slow upload from delaying the release of the logs' entries. */
  private void backUpToObject(ApiClient api, Terminal terminal, S3File object) throws IOException {
    Path temporary = ArchiveFiles.createTemporary(Path.of(""));
    try {
      ArchivePart.Manifest manifest = downloadArchive(api, terminal, temporary);
      long sizeBytes = Files.size(temporary);
      Transfer transfer = new Transfer(terminal, "Uploading");
      String url =
          transfer.runAttempts(() -> {
            try (InputStream input = transfer.openFile(temporary)) {
              object.uploadObject(input, sizeBytes);
            }
            return object.getUrl();
          });
      printResult(terminal, manifest, sizeBytes, url);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private void backUpToFile(ApiClient api, Terminal terminal) throws IOException {
    Path target = Path.of(path).toAbsolutePath();
    boolean isDirectory = path.endsWith("/") || Files.isDirectory(target);
    Path directory = isDirectory ? target : Objects.requireNonNull(target.getParent());
    Path temporary = ArchiveFiles.createTemporary(Files.createDirectories(directory));
    try {
      ArchivePart.Manifest manifest = downloadArchive(api, terminal, temporary);
      long sizeBytes = Files.size(temporary);
      Path file =
          isDirectory ? target.resolve(ArchiveFiles.formatName(manifest.getCutTime())) : target;
      ArchiveFiles.publishFile(temporary, file);
      printResult(terminal, manifest, sizeBytes, file.toString());
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** A failover or a change can remove entries before they are copied, so it starts again then. */
  private ArchivePart.Manifest downloadArchive(ApiClient api, Terminal terminal, Path file)
      throws IOException {
    String request =
        "/v1/backup" + (maxPause == null ? "" : "?maxPause=" + ApiClient.encode(maxPause));
    return new Transfer(terminal, "Backing up")
        .downloadArchive(() -> api.postStream(request, HttpRequest.BodyPublishers.noBody()), file);
  }

  private void printResult(
      Terminal terminal, ArchivePart.Manifest manifest, long sizeBytes, String location) {
    long revision = manifest.revision();
    Instant time = manifest.getCutTime();
    if (isJson()) {
      terminal.printJson(
          JsonMapper.shared()
              .createObjectNode()
              .put("revision", revision)
              .put("time", time.toString())
              .put("sizeBytes", sizeBytes)
              .put("path", location));
    } else {
      terminal.printLine(
          "Backed up revision %d as of %s: %d bytes in %s"
              .formatted(revision, time, sizeBytes, location));
    }
  }
}

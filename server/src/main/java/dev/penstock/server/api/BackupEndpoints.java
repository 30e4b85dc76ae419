package dev.penstock.server.api;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.operator.TableHashes;
import dev.penstock.server.backup.ArchivePart;
import dev.penstock.server.backup.ArchiveReader;
import dev.penstock.server.backup.Backup;
import dev.penstock.server.backup.BackupPeers;
import dev.penstock.server.backup.InvalidArchiveException;
import dev.penstock.server.backup.Restore;
import dev.penstock.server.table.TableService;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Backups, restores and the download of lookup tables. */
public final class BackupEndpoints {
  private static final int BUFFER_BYTES = 64 << 10;

  private final ControlClient control;
  private final BackupPeers peers;
  private final TableService tables;
  private final Semaphore archivePermits = new Semaphore(1);
  private final Semaphore downloadPermits = new Semaphore(2);

  public BackupEndpoints(ControlClient control, BackupPeers peers, TableService tables) {
    this.control = control;
    this.peers = peers;
    this.tables = tables;
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.post(
            "/v1/backup", Permission.ADMINISTER, limitCalls(archivePermits, this::sendBackup)),
        Endpoint.post(
            "/v1/restore", Permission.ADMINISTER, limitCalls(archivePermits, this::restoreBackup)),
        Endpoint.get(
            "/v1/tables/{name}", Permission.READ, limitCalls(downloadPermits, this::sendTable)));
  }

  private static Endpoint.Action limitCalls(Semaphore permits, Endpoint.Action action) {
    return call -> {
      call.allowParameters();
      if (!permits.tryAcquire()) {
        throw new HttpProblem(
            429, "This server is busy with another such transfer; repeat the request");
      }
      try {
        action.handleCall(call);
      } finally {
        permits.release();
      }
    };
  }

  private void sendBackup(Call call) throws IOException {
    try (Backup backup = new Backup(control, peers, tables)) {
      ArchivePart.Manifest manifest;
      try {
        manifest = backup.cutCluster();
      } catch (IOException e) {
        throw new HttpProblem(503, "Cannot take a consistent backup now: " + e.getMessage());
      }
      var _ =
          Futures.awaitResult(
              control.runCommand(
                  call.token().name(),
                  new AdminCommand.RecordAction("back up revision " + manifest.revision())));
      call.context().contentType("application/octet-stream");
      OutputStream output =
          new BufferedOutputStream(call.context().res().getOutputStream(), BUFFER_BYTES);
      backup.writeArchive(manifest, output);
      output.flush();
    }
  }

  private void restoreBackup(Call call) throws IOException {
    InputStream body = call.context().req().getInputStream();
    try {
      ArchiveReader archive = new ArchiveReader(body);
      Map<String, List<Restore.PartitionCut>> cuts =
          new Restore(control, peers, tables).restoreArchive(archive, call.token().name());
      ObjectNode document =
          Documents.createObject().put("revision", archive.getManifest().revision());
      Documents.putTime(document, "time", archive.getManifest().cutNanos());
      ArrayNode ingestors = document.putArray("ingestors");
      cuts.forEach((id, partitions) ->
          Documents.putStrings(
              ingestors
                  .addObject()
                  .put("id", id)
                  .put(
                      "records",
                      partitions.stream().mapToLong(Restore.PartitionCut::recordCount).sum()),
              "nextIds",
              partitions.stream().map(Restore.PartitionCut::nextId).toList()));
      call.sendJson(document);
    } catch (IOException e) {
      // A client that is still sending would see a reset instead of the response.
      body.transferTo(OutputStream.nullOutputStream());
      int status =
          e instanceof InvalidArchiveException
              ? 400
              : e.getCause() instanceof ControlException refusal
                  ? HttpProblem.getStatus(refusal.getCode())
                  : 503;
      throw new HttpProblem(status, String.valueOf(e.getMessage()));
    }
  }

  private void sendTable(Call call) throws IOException {
    String name = call.context().pathParam("name");
    String hash =
        name.startsWith(TableHashes.PREFIX) ? name.substring(TableHashes.PREFIX.length()) : "";
    if (!TableHashes.isHash(hash)) {
      throw new HttpProblem(
          400, "Expected 'sha256:' and 64 hexadecimal digits, but found '" + name + "'");
    }
    byte[] content;
    try {
      if (!tables.listTables().contains(hash)) {
        throw new HttpProblem(404, "Unknown table: name=" + name);
      }
      content = tables.readTable(hash);
    } catch (IOException e) {
      throw new HttpProblem(503, e.getMessage() + "; repeat the request");
    }
    call.context().contentType("text/csv").res().setContentLength(content.length);
    call.context().res().getOutputStream().write(content);
  }
}

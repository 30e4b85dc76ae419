package dev.penstock.server.api;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.core.Durations;
import dev.penstock.server.backup.ArchivePart;
import dev.penstock.server.backup.ArchiveReader;
import dev.penstock.server.backup.Backup;
import dev.penstock.server.backup.BackupPeers;
import dev.penstock.server.backup.InvalidArchiveException;
import dev.penstock.server.backup.Restore;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.server.table.TableService;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Backups and restores. */
public final class BackupEndpoints {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Leaves a flow 20 ms to catch up, within a total delay of 100 ms. */
  private static final String DEFAULT_MAX_PAUSE = "80ms";

  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ControlClient control;
  private final BackupPeers peers;
  private final TableService tables;
  private final String clusterId;
  private final Semaphore permits = new Semaphore(1);

  public BackupEndpoints(
      ControlClient control, BackupPeers peers, TableService tables, String clusterId) {
    this.clusterId = clusterId;
    this.control = control;
    this.peers = peers;
    this.tables = tables;
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.post("/v1/backup", Permission.ADMINISTER, limitCalls(this::sendBackup)),
        Endpoint.post("/v1/restore", Permission.ADMINISTER, limitCalls(this::restoreBackup)));
  }

  private Endpoint.Action limitCalls(Endpoint.Action action) {
    return call -> {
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
    call.allowParameters("maxPause");
    String maxPause =
        Objects.requireNonNullElse(call.context().queryParam("maxPause"), DEFAULT_MAX_PAUSE);
    long maxPauseNanos = Durations.parseNanos(maxPause).orElse(0);
    if (maxPauseNanos <= 0 || maxPauseNanos > MAX_PAUSE_NANOS) {
      throw new HttpProblem(
          400, "Expected a positive maxPause of at most 10s, but found '" + maxPause + "'");
    }
    try (Backup backup = new Backup(control, peers, tables, clusterId)) {
      ArchivePart.Manifest manifest;
      try {
        manifest = backup.cutCluster(maxPauseNanos);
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
    call.allowParameters();
    InputStream body = call.context().req().getInputStream();
    try {
      ArchiveReader archive = new ArchiveReader(body);
      call.sendJson(
          new Restore(control, peers, tables::storeTable)
              .restoreArchive(archive, call.token().name()));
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
}

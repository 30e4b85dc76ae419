package dev.penstock.server.backup;

import dev.penstock.log.LogCut;
import dev.penstock.log.LogExporter;
import dev.penstock.log.LogImporter;
import dev.penstock.log.ReplicaManager;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.system.PendingReplies;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends {@link BackupStep}s from threads that may block, and runs them on a data server. */
public final class BackupPeers {
  private static final int READ_BYTES = 512 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  final EventLoop loop;
  final BackupRuntime runtime;
  private final @Nullable ReplicaManager replicas;
  private final Network.Endpoint<BackupMessage> endpoint;
  private final PendingReplies<BackupMessage.Reply> pending;

  /** The latest backup that each server has run. */
  private final Map<String, Long> backupIdsByServer = new HashMap<>();

  /** Called on the shard. {@code replicas} is null on a server without the data role. */
  public BackupPeers(
      EventLoop loop, Network network, @Nullable ReplicaManager replicas, BackupRuntime runtime) {
    this.runtime = runtime;
    this.loop = loop;
    this.replicas = replicas;
    pending = new PendingReplies<>(loop, network);
    endpoint = network.openEndpoint(BackupMessage.class, this::receiveMessage);
    // Otherwise the backup of a killed server would block others until its lease ends.
    network.addPeerListener((server, _) -> {
      Long backupId = backupIdsByServer.remove(server);
      if (backupId != null && replicas != null) {
        replicas.getExporter().endBackup(backupId);
      }
    });
  }

  /** Runs {@code step} on all {@code servers} at once, and returns their replies in that order. */
  List<BackupMessage.Reply> runStep(List<String> servers, long operationId, BackupStep step)
      throws IOException {
    List<CompletableFuture<BackupMessage.Reply>> futures =
        servers.stream().map(server -> sendStep(server, operationId, step)).toList();
    List<BackupMessage.Reply> replies = new ArrayList<>();
    for (int i = 0; i < servers.size(); i++) {
      try {
        replies.add(runtime.awaitReply(futures.get(i)));
      } catch (IOException e) {
        throw new IOException("Server " + servers.get(i) + " failed: " + e.getMessage(), e);
      }
    }
    return replies;
  }

  /** Sends {@code step} and ignores the outcome. */
  void announceStep(List<String> servers, long operationId, BackupStep step) {
    for (String server : servers) {
      var _ = sendStep(server, operationId, step);
    }
  }

  private CompletableFuture<BackupMessage.Reply> sendStep(
      String server, long operationId, BackupStep step) {
    return pending.sendRequest(
        server,
        TIMEOUT,
        id -> sendMessage(server, step, new BackupMessage.Request(id, operationId, step)));
  }

  private void receiveMessage(String sender, BackupMessage message) {
    switch (message) {
      case BackupMessage.Reply reply ->
          pending.completeRequest(reply.requestId(), reply, reply.error());
      case BackupMessage.Request request -> {
        if (request.step() instanceof BackupStep.RenewBackup) {
          backupIdsByServer.put(sender, request.operationId());
        }
        Responder responder = new Responder(sender, request);
        try {
          runLocally(request.operationId(), request.step(), responder);
        } catch (IllegalStateException e) {
          responder.sendReply(List.of(), List.of(), false, e.getMessage());
        }
      }
    }
  }

  private void runLocally(long id, BackupStep step, Responder responder) {
    if (replicas == null) {
      throw new IllegalStateException("it is not a data server");
    }
    LogExporter exporter = replicas.getExporter();
    LogImporter importer = replicas.getImporter();
    switch (step) {
      case BackupStep.RenewBackup _ -> responder.runAndConfirm(() -> exporter.renewBackup(id));
      case BackupStep.CutLogs(long maxHoldNanos) ->
          responder.sendCuts(exporter.cutLogs(id, maxHoldNanos));
      case BackupStep.ResumeCommits _ -> exporter.resumeCommits(id, responder::sendCuts);
      case BackupStep.ReadEntries(long logId, long offset) ->
          exporter.readEntries(
              logId,
              offset,
              READ_BYTES,
              payloads -> responder.sendReply(List.of(), payloads, false, null));
      case BackupStep.FinishLog(long logId) ->
          responder.runAndConfirm(() -> exporter.finishLog(id, logId));
      case BackupStep.EndBackup _ -> responder.runAndConfirm(() -> exporter.endBackup(id));
      case BackupStep.StartImport _ -> responder.runAndConfirm(() -> importer.resetImport(id));
      case BackupStep.ImportEntries(
              long logId,
              long generation,
              long offset,
              List<byte[]> payloads) -> {
        if (!importer.tryImportEntries(
            id, logId, generation, offset, payloads, responder::confirmStep)) {
          responder.sendReply(List.of(), List.of(), true, null);
        }
      }
      case BackupStep.CheckImport _ -> responder.runAndConfirm(() -> importer.checkImport(id));
      case BackupStep.DiscardImport _ ->
          responder.runAndConfirm(() -> {
            importer.checkImport(id);
            importer.resetImport(0);
          });
    }
  }

  private void sendMessage(String server, BackupStep step, BackupMessage message) {
    boolean isBulk =
        step instanceof BackupStep.ReadEntries || step instanceof BackupStep.ImportEntries;
    loop.execute(
        () -> endpoint.send(server, isBulk ? Network.Lane.CATCH_UP : Network.Lane.LIVE, message));
  }

  private final class Responder {
    private final String server;
    private final BackupMessage.Request request;

    Responder(String server, BackupMessage.Request request) {
      this.server = server;
      this.request = request;
    }

    void runAndConfirm(Runnable action) {
      action.run();
      confirmStep();
    }

    void confirmStep() {
      sendCuts(List.of());
    }

    void sendCuts(List<LogCut> cuts) {
      sendReply(cuts, List.of(), false, null);
    }

    void sendReply(
        List<LogCut> cuts, List<byte[]> payloads, boolean isBusy, @Nullable String error) {
      sendMessage(
          server,
          request.step(),
          new BackupMessage.Reply(request.requestId(), cuts, payloads, isBusy, error));
    }
  }
}

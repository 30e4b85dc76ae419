package dev.penstock.server;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.IngestorLocation;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.Token;
import dev.penstock.ingest.ClusterDirectory;
import dev.penstock.ingest.ClusterDirectory.Authorization;
import dev.penstock.ingest.ClusterDirectory.Lookup;
import dev.penstock.ingest.IngestorRoute;
import dev.penstock.server.api.TokenSynchronizer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Answers the entry points' questions from the control plane. */
public final class ControlDirectory implements ClusterDirectory {
  private final ControlClient control;
  private final Executor loop;
  private final TokenSynchronizer tokens;

  /** {@code loop} runs the callbacks. */
  public ControlDirectory(ControlClient control, Executor loop) {
    this.loop = loop;
    this.control = control;
    tokens = new TokenSynchronizer(control);
  }

  @Override
  public void locateIngestor(String ingestorId, Consumer<Lookup> callback) {
    var _ =
        control
            .locateIngestor(ingestorId)
            .whenCompleteAsync(
                (location, failure) -> {
                  Throwable cause =
                      failure instanceof CompletionException ? failure.getCause() : failure;
                  if (cause == null) {
                    callback.accept(
                        new Lookup.Found(
                            new IngestorRoute(
                                location.nodeKey(),
                                location.schema(),
                                location.keyField(),
                                convertPrimaries(location),
                                location.replicas().stream()
                                    .map(ControlDirectory::convertServer)
                                    .toList(),
                                location.options(),
                                location.formerKeys(),
                                location.restoreGaps(),
                                location.lineage(),
                                location.revision()),
                            control.getLeader() != null));
                  } else if (cause instanceof ControlException known
                      && known.getCode() != ControlException.Code.UNAVAILABLE) {
                    callback.accept(new Lookup.NotFound());
                  } else {
                    callback.accept(new Lookup.Unavailable());
                  }
                },
                loop);
  }

  @Override
  public List<IngestorRoute.Server> listDataServers() {
    return control.listServers().stream()
        .filter(ServerInfo::data)
        .map(ControlDirectory::convertServer)
        .toList();
  }

  @Override
  public Authorization authorizeProducer(String secret, String ingestorId) {
    Token token = control.authenticate(secret);
    if (token == null) {
      // A server without a leader may have missed the token's creation.
      return control.isReady() && control.getLeader() != null
          ? Authorization.DENIED
          : Authorization.UNAVAILABLE;
    }
    boolean inScope = token.scopes().isEmpty() || token.scopes().contains(ingestorId);
    boolean mayProduce =
        token.role() == Token.Role.ADMIN || (token.role() == Token.Role.PRODUCER && inScope);
    return mayProduce && !token.isExpiredAt(Instant.now())
        ? new Authorization(Authorization.Kind.GRANTED, token.binding())
        : Authorization.DENIED;
  }

  @Override
  public CompletableFuture<Authorization> confirmDenial(String secret, String ingestorId) {
    return control.authenticate(secret) != null
        ? ClusterDirectory.super.confirmDenial(secret, ingestorId)
        : tokens
            .synchronizeTokens()
            .thenApply(isCurrent ->
                isCurrent ? authorizeProducer(secret, ingestorId) : Authorization.UNAVAILABLE);
  }

  private static List<IngestorRoute.Server> convertPrimaries(IngestorLocation location) {
    List<IngestorRoute.Server> shards = new ArrayList<>();
    for (ServerInfo server : location.primaries()) {
      shards.add(
          new IngestorRoute.Server(
              server.getShardAddress(location.nodeKey() + shards.size()),
              convertServer(server).nativeAddress()));
    }
    return List.copyOf(shards);
  }

  private static IngestorRoute.Server convertServer(ServerInfo server) {
    return new IngestorRoute.Server(
        server.name(), server.addresses().getOrDefault(ServerInfo.NATIVE_ADDRESS, ""));
  }
}

package dev.penstock.control.agent;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.runtime.ClusterTiming;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The servers and tokens that the leader has pushed. Written on the loop, read on any thread. */
public final class ServerDirectory {

  private final String bootstrapHash;
  private final Consumer<ServerInfo> addressListener;
  private final Map<String, ServerInfo> servers = new ConcurrentHashMap<>();
  private volatile Map<String, Token> tokensByHash = Map.of();
  private long digest;

  public ServerDirectory(String bootstrapSecret, Consumer<ServerInfo> addressListener) {
    this.bootstrapHash = Hashes.computeSha256(bootstrapSecret);
    this.addressListener = addressListener;
  }

  /** Applies the servers and tokens of {@code update}. */
  public void applyUpdate(AgentMessage.Update update) {
    if (update.complete() && !update.servers().isEmpty()) {
      Set<String> names =
          update.servers().stream().map(ServerInfo::name).collect(Collectors.toSet());
      servers.keySet().stream()
          .filter(name -> !names.contains(name))
          .toList()
          .forEach(this::removeServer);
    }
    update.removedServers().forEach(this::removeServer);
    update.servers().forEach(this::putServer);
    if (update.tokensByHash() != null) {
      tokensByHash = update.tokensByHash();
    }
  }

  /** Returns what {@link #applyCopy} takes on another server. */
  public AgentMessage.Directory createCopy() {
    return new AgentMessage.Directory(listServers(), tokensByHash);
  }

  /** Takes a peer's servers and tokens, until the first update replaces them. */
  public void applyCopy(AgentMessage.Directory copy) {
    copy.servers().forEach(this::putServer);
    tokensByHash = copy.tokensByHash();
  }

  private void putServer(ServerInfo server) {
    ServerInfo previous = servers.put(server.name(), server);
    if (!server.equals(previous)) {
      digest += Hashes.computeDigest(server) - Hashes.computeDigest(previous);
      addressListener.accept(server);
    }
  }

  private void removeServer(String name) {
    digest -= Hashes.computeDigest(servers.remove(name));
  }

  /** Returns the digest of the servers. Loop only. */
  public long getDigest() {
    return digest;
  }

  public int getSlowdownFactor() {
    return ClusterTiming.getSlowdownFactor(servers.size());
  }

  public @Nullable ServerInfo findServer(String name) {
    return servers.get(name);
  }

  /** Compares hashes only, so its running time reveals nothing about a secret. */
  @Nullable Token authenticate(String secret) {
    if (secret.isEmpty()) {
      return null;
    }
    String hash = Hashes.computeSha256(secret);
    return hash.equals(bootstrapHash) ? Token.BOOTSTRAP : tokensByHash.get(hash);
  }

  List<ServerInfo> listServers() {
    return servers.values().stream().sorted(Comparator.comparing(ServerInfo::name)).toList();
  }
}

package dev.penstock.control.agent;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.runtime.ClusterTiming;
import java.util.Collections;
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
  private static final AgentMessage.Directory NO_TOKENS =
      new AgentMessage.Directory(List.of(), Map.of(), -1, 0);
  private static final Comparator<AgentMessage.Directory> VERSION_ORDER =
      Comparator.comparingLong(AgentMessage.Directory::term)
          .thenComparingLong(AgentMessage.Directory::tokenEditCount);

  private final String bootstrapHash;
  private final Consumer<ServerInfo> addressListener;
  private final Map<String, ServerInfo> servers = new ConcurrentHashMap<>();

  /** The tokens in force, with their version and without servers. */
  private volatile AgentMessage.Directory tokens = NO_TOKENS;

  private AgentMessage.Directory storedTokens = NO_TOKENS;
  private Consumer<AgentMessage.Directory> tokenWriter = _ -> {};
  private long digest;

  public ServerDirectory(String bootstrapSecret, Consumer<ServerInfo> addressListener) {
    this.bootstrapHash = Hashes.computeSha256(bootstrapSecret);
    this.addressListener = addressListener;
  }

  /** See {@code ControlAgent.setTokenStore}. */
  public void setTokenStore(
      AgentMessage.@Nullable Directory stored, Consumer<AgentMessage.Directory> writer) {
    storedTokens = stored == null ? NO_TOKENS : stored;
    tokenWriter = writer;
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
      setTokens(update.tokensByHash(), update.term(), update.tokenEditCount());
    }
  }

  /** Returns what {@link #applyCopy} takes on another server. */
  public AgentMessage.Directory createCopy() {
    return new AgentMessage.Directory(
        listServers(), tokens.tokensByHash(), tokens.term(), tokens.tokenEditCount());
  }

  /**
   * Takes the first peer's servers, and the newest tokens that a peer or this server's disk has. A
   * peer that was cut off may lack a revocation. Not called after the first update.
   */
  public void applyCopy(AgentMessage.Directory copy) {
    if (servers.isEmpty()) {
      copy.servers().forEach(this::putServer);
    }
    AgentMessage.Directory newest = Collections.max(List.of(copy, storedTokens), VERSION_ORDER);
    if (VERSION_ORDER.compare(newest, tokens) > 0) {
      setTokens(newest.tokensByHash(), newest.term(), newest.tokenEditCount());
    }
  }

  private void setTokens(Map<String, Token> tokensByHash, long term, long editCount) {
    tokens = new AgentMessage.Directory(List.of(), tokensByHash, term, editCount);
    if (!tokens.equals(storedTokens)) {
      storedTokens = tokens;
      tokenWriter.accept(tokens);
    }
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
    return hash.equals(bootstrapHash) ? Token.BOOTSTRAP : tokens.tokensByHash().get(hash);
  }

  List<ServerInfo> listServers() {
    return servers.values().stream().sorted(Comparator.comparing(ServerInfo::name)).toList();
  }
}

package dev.penstock.control.agent;

import dev.penstock.control.api.ServerInfo;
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

/** The servers that the leader has pushed. Written on the loop, read on any thread. */
public final class ServerDirectory {
  private final Consumer<ServerInfo> addressListener;
  private final Map<String, ServerInfo> servers = new ConcurrentHashMap<>();
  private long digest;

  public ServerDirectory(Consumer<ServerInfo> addressListener) {
    this.addressListener = addressListener;
  }

  /** Applies the servers of {@code update}. */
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
  }

  /** Takes the first peer's servers. Not called after the first update. */
  public void applyCopy(AgentMessage.Directory copy) {
    if (servers.isEmpty()) {
      copy.servers().forEach(this::putServer);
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

  public List<ServerInfo> listServers() {
    return servers.values().stream().sorted(Comparator.comparing(ServerInfo::name)).toList();
  }
}

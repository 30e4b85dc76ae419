package dev.penstock.control.agent;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.Result;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, when asked, whether this server can serve. Only an answer proves that messages pass in
 * both directions, so it sends a request to a few data servers. Loop only.
 *
 * <p>With a leader, one answer is enough, or none if the leader has lost those servers too. Without
 * one, records still flow where a majority of the data servers can be reached.
 */
public final class ReadinessProbe {
  sealed interface ReadinessMessage {
    record Request(long round) implements ReadinessMessage {}

    record Answer(long round) implements ReadinessMessage {}
  }

  private static final int MAX_PEER_COUNT = 8;
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** After this time without an answer, the leader is asked which of the peers are down. */
  private static final long LEADER_QUERY_DELAY_NANOS = TIMEOUT_NANOS / 2;

  private final EventLoop loop;
  private final ServerInfo local;
  private final ServerDirectory directory;
  private final CallDispatcher dispatcher;
  private final Network.Endpoint<ReadinessMessage> endpoint;
  private @Nullable Round round;

  /** The callers that arrive during one round share its outcome. */
  private final class Round {
    final long id = loop.getRandom().nextLong();
    final List<String> peers = choosePeers();
    final Set<String> respondents = new HashSet<>();
    final List<Consumer<Optional<String>>> callbacks = new ArrayList<>();
    final List<EventLoop.Timer> timers = new ArrayList<>();

    void start() {
      timers.add(loop.schedule(LEADER_QUERY_DELAY_NANOS, this::queryLeader));
      timers.add(loop.schedule(TIMEOUT_NANOS, () -> finish(Optional.of(describeFailure()))));
      ReadinessMessage request = new ReadinessMessage.Request(id);
      peers.forEach(peer -> endpoint.send(peer, Network.Lane.CONTROL, request));
      finishIfReady();
    }

    void finishIfReady() {
      int selfCount = local.data() ? 1 : 0;
      if (dispatcher.getLeader() == null
          ? 2 * (respondents.size() + selfCount) > peers.size() + selfCount
          : peers.isEmpty() || !respondents.isEmpty()) {
        finish(Optional.empty());
      }
    }

    private void queryLeader() {
      if (dispatcher.getLeader() != null) {
        dispatcher.startCall(
            new Call.GetCluster(),
            result -> {
              if (result instanceof Result.Cluster(ClusterView cluster)
                  && cluster.servers().stream()
                      .filter(server -> peers.contains(server.info().name()))
                      .allMatch(server -> server.state() == ClusterView.State.DOWN)) {
                finish(Optional.empty());
              }
            });
      }
    }

    private String describeFailure() {
      return "This server is cut off: leader=%s, silentDataServers=%s"
          .formatted(
              dispatcher.getLeader() == null ? "none" : dispatcher.getLeader(),
              peers.stream().filter(peer -> !respondents.contains(peer)).toList());
    }

    private void finish(Optional<String> failure) {
      if (equals(round)) {
        round = null;
        timers.forEach(EventLoop.Timer::cancel);
        callbacks.forEach(callback -> callback.accept(failure));
      }
    }
  }

  public ReadinessProbe(
      EventLoop loop,
      Network network,
      ServerInfo local,
      ServerDirectory directory,
      CallDispatcher dispatcher) {
    this.loop = loop;
    this.local = local;
    this.directory = directory;
    this.dispatcher = dispatcher;
    this.endpoint = network.openEndpoint(ReadinessMessage.class, this::receiveMessage);
  }

  /** Passes the reason why this server cannot serve, or nothing if it can. */
  void checkReadiness(Consumer<Optional<String>> callback) {
    if (round != null) {
      round.callbacks.add(callback);
    } else {
      round = new Round();
      round.callbacks.add(callback);
      round.start();
    }
  }

  private void receiveMessage(String sender, ReadinessMessage message) {
    switch (message) {
      case ReadinessMessage.Request(long id) ->
          endpoint.send(sender, Network.Lane.CONTROL, new ReadinessMessage.Answer(id));
      case ReadinessMessage.Answer(long id) -> {
        if (round != null && round.id == id) {
          round.respondents.add(sender);
          round.finishIfReady();
        }
      }
    }
  }

  /** Returns the data servers that follow this one on the placement ring. */
  private List<String> choosePeers() {
    return directory.listServers().stream()
        .filter(server -> server.data() && !server.name().equals(local.name()))
        .map(ServerInfo::name)
        .sorted(
            Comparator.comparing(
                    (String name) -> ServerInfo.RING_ORDER.compare(name, local.name()) < 0)
                .thenComparing(ServerInfo.RING_ORDER))
        .limit(MAX_PEER_COUNT)
        .toList();
  }
}

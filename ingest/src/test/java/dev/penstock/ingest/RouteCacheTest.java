package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Schema;
import dev.penstock.ingest.RouteCache.RouteMessage;
import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.system.NettyEventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteCacheTest implements ClusterDirectory, Network {
  private static final int SERVER_COUNT = 1_000;

  private static final IngestorRoute FORMER_ROUTE = createRoute(1024, List.of(), 1);
  private static final IngestorRoute NEW_ROUTE = createRoute(2048, List.of(1024L), 2);

  /** An ingestor that was deleted and put again. */
  private static final IngestorRoute REPLACED_ROUTE = createRoute(512, List.of(), 3);

  private BiConsumer<String, Object> receiver = (_, _) -> {};
  private final List<Object> sentMessages = new CopyOnWriteArrayList<>();
  private final List<String> queriedServers = new CopyOnWriteArrayList<>();
  private final List<Consumer<Lookup>> lookups = new CopyOnWriteArrayList<>();

  @Test
  void asksFewServersOfALargeClusterAndOnlyWithoutAControlPlane() throws IOException {
    try (NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace)) {
      RouteCache cache = loop.call(() -> new RouteCache(loop, this, null, this));
      CompletableFuture<Lookup> answer = new CompletableFuture<>();
      loop.execute(() -> cache.refreshRoute("north.meters", answer::complete));
      assertThat(answer.join()).isInstanceOf(Lookup.Unavailable.class);
      assertThat(queriedServers).isEmpty();

      loop.call(() -> {
        lookups.getFirst().accept(new Lookup.Unavailable());
        lookups.getFirst().accept(new Lookup.Unavailable());
        return true;
      });
      assertThat(queriedServers).hasSize(ClusterTiming.SMALL_CLUSTER_SERVER_COUNT);
    }
  }

  /** The closed partitions of an earlier partition count still serve, for their receipts. */
  @Test
  void ignoresAClaimForTheFormerPartitionsOfItsRoute() throws IOException {
    try (NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace)) {
      IngestorRoute route =
          loop.call(() -> {
            RouteCache cache = new RouteCache(loop, this, null, this);
            receiver.accept("d1", new RouteMessage.Claim("north.meters", NEW_ROUTE, List.of(0)));
            receiver.accept("d2", new RouteMessage.Claim("north.meters", FORMER_ROUTE, List.of(0)));
            return cache.findRoute("north.meters");
          });
      assertThat(route).isEqualTo(NEW_ROUTE);
    }
  }

  @Test
  void answersAQueryForFormerPartitionsWithTheNewRoute() throws IOException {
    try (NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace)) {
      loop.call(() -> {
        RouteCache cache = new RouteCache(loop, this, null, this);
        receiver.accept("d1", new RouteMessage.Claim("north.meters", NEW_ROUTE, List.of(0)));
        receiver.accept("d2", new RouteMessage.Query("north.meters", FORMER_ROUTE));
        return cache;
      });
      assertThat(sentMessages)
          .containsExactly(new RouteMessage.Claim("north.meters", NEW_ROUTE, List.of()));
    }
  }

  @Test
  void keepsTheNewestRouteThatAFollowerHasSent() throws IOException {
    assertThat(applyAnswers(false, NEW_ROUTE, FORMER_ROUTE)).isEqualTo(NEW_ROUTE);
    assertThat(applyAnswers(false, REPLACED_ROUTE, NEW_ROUTE)).isEqualTo(REPLACED_ROUTE);
    assertThat(applyAnswers(false, NEW_ROUTE, REPLACED_ROUTE)).isEqualTo(REPLACED_ROUTE);
  }

  @Test
  void asksTheReplicasAfterAFollowersAnswer() throws IOException {
    applyAnswers(false, FORMER_ROUTE);

    assertThat(queriedServers).containsExactly("d1");
  }

  @Test
  void takesEveryAnswerOfTheLeader() throws IOException {
    assertThat(applyAnswers(true, NEW_ROUTE, FORMER_ROUTE)).isEqualTo(FORMER_ROUTE);
    assertThat(queriedServers).isEmpty();
  }

  /** Returns the cached route after the control plane has answered with {@code routes}. */
  private IngestorRoute applyAnswers(boolean isCurrent, IngestorRoute... routes)
      throws IOException {
    try (NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace)) {
      return loop.call(() -> {
        RouteCache cache = new RouteCache(loop, this, null, this);
        cache.refreshRoute("north.meters", _ -> {});
        for (IngestorRoute route : routes) {
          lookups.getLast().accept(new Lookup.Found(route, isCurrent));
        }
        return cache.findRoute("north.meters");
      });
    }
  }

  private static IngestorRoute createRoute(
      long firstPartitionId, List<Long> formerKeys, long revision) {
    List<IngestorRoute.Server> servers = List.of(new IngestorRoute.Server("d1", ""));
    return new IngestorRoute(
        firstPartitionId,
        new Schema(List.of()),
        "meter",
        servers,
        servers,
        Map.of(),
        formerKeys,
        List.of(),
        List.of(),
        revision);
  }

  @Override
  public void locateIngestor(String ingestorId, Consumer<Lookup> callback) {
    lookups.add(callback);
  }

  @Override
  public List<IngestorRoute.Server> listDataServers() {
    return IntStream.range(0, SERVER_COUNT)
        .mapToObj(index -> new IngestorRoute.Server("d" + index, ""))
        .toList();
  }

  @Override
  public Authorization authorizeProducer(String token, String ingestorId) {
    return Authorization.GRANTED;
  }

  @Override
  public String getLocalName() {
    return "d0";
  }

  @Override
  public <M> Endpoint<M> openEndpoint(Class<M> messageType, BiConsumer<String, M> receiver) {
    this.receiver = (sender, message) -> receiver.accept(sender, messageType.cast(message));
    return (server, _, message) -> {
      queriedServers.add(server);
      sentMessages.add(message);
    };
  }

  @Override
  public void addPeerListener(PeerListener listener) {}
}

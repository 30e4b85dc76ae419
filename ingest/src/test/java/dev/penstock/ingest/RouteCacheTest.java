package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.system.NettyEventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteCacheTest implements ClusterDirectory, Network {
  private static final int SERVER_COUNT = 1_000;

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
    return (server, _, _) -> queriedServers.add(server);
  }

  @Override
  public void addPeerListener(PeerListener listener) {}
}

package dev.penstock.ingest;

import dev.penstock.client.protocol.Frame;
import dev.penstock.core.ShardSlots;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.ShardAddresses;
import dev.penstock.runtime.system.NettyEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelPromise;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Moves a native connection to the shard of its partition, after the producer's hello. */
final class SessionMover {
  /** Without a route by then, any shard takes the connection and forwards its requests. */
  private static final long LOOKUP_TIMEOUT_MILLIS = 100;

  private final List<NativeSession.Context> contexts = new CopyOnWriteArrayList<>();

  /** Adds the next shard, before the listener opens. */
  void addShard(NativeSession.Context context) {
    contexts.add(context);
  }

  /** Called on the channel's thread. {@code onMoved} runs on its new thread, unless it closes. */
  void moveChannel(Channel channel, Frame.Hello hello, Consumer<NativeSession.Context> onMoved) {
    NativeSession.Context fallback =
        contexts.get(Math.floorMod(hello.producerId().hashCode(), contexts.size()));
    if (contexts.size() == 1) {
      onMoved.accept(fallback);
      return;
    }
    RouteCache routes = fallback.routes();
    CompletableFuture<Boolean> lookup = new CompletableFuture<>();
    if (routes.findRoute(hello.nodeId()) == null) {
      fallback
          .routing()
          .loop()
          .execute(() -> routes.refreshRoute(hello.nodeId(), _ -> lookup.complete(true)));
    } else {
      lookup.complete(true);
    }
    var _ =
        lookup
            .completeOnTimeout(false, LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .thenRunAsync(
                () -> {
                  IngestorRoute route = routes.findRoute(hello.nodeId());
                  NativeSession.Context target =
                      route == null ? fallback : selectContext(route, hello, fallback);
                  var _ =
                      channel
                          .deregister()
                          .addListener(_ -> registerChannel(channel, target, onMoved));
                },
                channel.eventLoop());
  }

  /** The producer's id selects among the partitions, preferring those that this server serves. */
  private NativeSession.Context selectContext(
      IngestorRoute route, Frame.Hello hello, NativeSession.Context local) {
    String server = ShardAddresses.getServer(local.routing().forwarder().getLocalName());
    int[] indexes =
        IntStream.range(0, route.primaries().size())
            .filter(index ->
                ShardAddresses.getServer(route.primaries().get(index).name()).equals(server))
            .toArray();
    int index =
        indexes.length == 0
            ? 0
            : indexes[Math.floorMod(hello.producerId().hashCode(), indexes.length)];
    return contexts.get(ShardSlots.selectShard(route.firstPartitionId() + index, contexts.size()));
  }

  private static void registerChannel(
      Channel channel, NativeSession.Context target, Consumer<NativeSession.Context> onMoved) {
    EventLoop loop = target.routing().loop();
    if (channel.isOpen()) {
      // The promise has its listener before the new thread can read a frame.
      var thread = ((NettyEventLoop) loop).getNettyLoop();
      var _ =
          thread.register(
              new DefaultChannelPromise(channel, thread)
                  .addListener(registration -> {
                    if (registration.isSuccess()) {
                      onMoved.accept(target);
                    }
                  }));
    }
  }
}

package dev.penstock.ingest;

import dev.penstock.engine.api.Partitions;
import dev.penstock.ingest.ClusterDirectory.Lookup;
import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.ShardAddresses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last known route of each ingestor. Concurrent refreshes share one lookup. When the control
 * plane does not answer, the cached route is used and the data servers are asked instead. Used on
 * the event loop, except for {@link #findRoute}.
 */
final class RouteCache {
  private static final long LOOKUP_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long FALLBACK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long SEARCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Asking all servers of a larger cluster would open a session between every pair of them. */
  private static final int MAX_QUERIED_SERVER_COUNT = ClusterTiming.SMALL_CLUSTER_SERVER_COUNT;

  /** The protocol by which servers find an ingestor without the control plane. */
  sealed interface RouteMessage {
    /** Asks a server which partitions of the ingestor it serves. */
    record Query(String ingestorId, @Nullable IngestorRoute known) implements RouteMessage {}

    /** The sender's route, and the indexes of the partitions of which it is the primary. */
    record Claim(String ingestorId, IngestorRoute route, List<Integer> partitionIndexes)
        implements RouteMessage {}
  }

  /** One lookup, with the callers that it answers and those that arrived after it started. */
  private static final class Round {
    final List<Consumer<Lookup>> callbacks;
    final List<Consumer<Lookup>> nextCallbacks = new ArrayList<>();
    final List<EventLoop.Timer> timers = new ArrayList<>();
    boolean finished;

    Round(List<Consumer<Lookup>> callbacks) {
      this.callbacks = callbacks;
    }
  }

  private final EventLoop loop;
  private final ClusterDirectory directory;
  private final @Nullable Partitions partitions;
  private final Network.Endpoint<RouteMessage> endpoint;
  private final Map<String, IngestorRoute> routes;

  /** The caches of all shards of this server, which share their {@link #routes}. */
  private final List<RouteCache> caches;

  private final Map<String, Round> rounds = new HashMap<>();
  private long nextSearchNanos;
  private Consumer<IngestorRoute> moveListener = _ -> {};

  RouteCache(
      EventLoop loop,
      Network network,
      @Nullable Partitions partitions,
      ClusterDirectory directory) {
    this(loop, network, partitions, directory, new CopyOnWriteArrayList<>());
  }

  /** Adds this cache to {@code caches}, which is thread-safe. */
  RouteCache(
      EventLoop loop,
      Network network,
      @Nullable Partitions partitions,
      ClusterDirectory directory,
      List<RouteCache> caches) {
    this.caches = caches;
    this.routes = caches.isEmpty() ? new ConcurrentHashMap<>() : caches.getFirst().routes;
    this.loop = loop;
    this.nextSearchNanos = loop.getMonotonicNanos();
    this.directory = directory;
    this.partitions = partitions;
    this.endpoint = network.openEndpoint(RouteMessage.class, this::handleMessage);
    caches.add(this);
  }

  /** Sets what receives each route in which the control plane has moved a primary. */
  void setMoveListener(Consumer<IngestorRoute> listener) {
    moveListener = listener;
  }

  /** Returns the cached route, or null. Thread-safe. */
  @Nullable IngestorRoute findRoute(String ingestorId) {
    return routes.get(ingestorId);
  }

  /** Records the schema that a partition's primary has reported. Thread-safe. */
  void updateSchema(String ingestorId, long partitionId, AppendOutcome.StaleSchema schema) {
    routes.computeIfPresent(
        ingestorId,
        (_, route) -> route.hasPartition(partitionId) ? route.withSchema(schema) : route);
  }

  /** Answers from a lookup that starts after this call. */
  void refreshRoute(String ingestorId, Consumer<Lookup> callback) {
    Round round = rounds.get(ingestorId);
    if (round == null) {
      startRound(ingestorId, List.of(callback));
    } else {
      round.nextCallbacks.add(callback);
    }
  }

  private void startRound(String ingestorId, List<Consumer<Lookup>> callbacks) {
    Round round = new Round(callbacks);
    rounds.put(ingestorId, round);
    round.timers.add(
        loop.schedule(
            FALLBACK_DELAY_NANOS,
            () -> {
              List<IngestorRoute.Server> servers = directory.listDataServers();
              if (servers.size() <= MAX_QUERIED_SERVER_COUNT) {
                queryServers(ingestorId, servers);
              }
              finishFromCache(ingestorId, round);
            }));
    round.timers.add(
        loop.schedule(
            LOOKUP_TIMEOUT_NANOS, () -> finishRound(ingestorId, round, new Lookup.Unavailable())));
    directory.locateIngestor(
        ingestorId,
        lookup -> {
          if (lookup instanceof Lookup.Found found) {
            finishRound(
                ingestorId,
                round,
                new Lookup.Found(applyAnswer(ingestorId, found), found.current()));
          } else if (lookup instanceof Lookup.NotFound && !round.finished) {
            routes.remove(ingestorId);
            finishRound(ingestorId, round, lookup);
          } else if (lookup instanceof Lookup.Unavailable && !routes.containsKey(ingestorId)) {
            queryNextServers(ingestorId);
          }
        });
  }

  /**
   * Returns the route that is cached after {@code found}. A follower can lag, so its answer
   * replaces only an older route, and the servers that either route names are asked too.
   */
  private IngestorRoute applyAnswer(String ingestorId, Lookup.Found found) {
    IngestorRoute earlier = routes.get(ingestorId);
    IngestorRoute route =
        routes.merge(
            ingestorId,
            found.route(),
            (cached, answer) -> found.current() || answer.isNewerThan(cached) ? answer : cached);
    if (earlier != null && route.hasMovedSince(earlier)) {
      runOnEachShard(cache -> cache.moveListener.accept(route));
    }
    if (!found.current()) {
      queryServers(
          ingestorId,
          Stream.concat(route.replicas().stream(), found.route().replicas().stream())
              .distinct()
              .toList());
    }
    return route;
  }

  private void finishFromCache(String ingestorId, Round round) {
    IngestorRoute route = routes.get(ingestorId);
    if (route != null) {
      finishRound(ingestorId, round, new Lookup.Found(route, false));
    }
  }

  private void finishRound(String ingestorId, Round round, Lookup lookup) {
    if (round.finished) {
      return;
    }
    round.finished = true;
    round.timers.forEach(EventLoop.Timer::cancel);
    loop.schedule(
        LOOKUP_GAP_NANOS,
        () -> {
          rounds.remove(ingestorId);
          if (!round.nextCallbacks.isEmpty()) {
            startRound(ingestorId, round.nextCallbacks);
          }
        });
    round.callbacks.forEach(callback -> callback.accept(lookup));
  }

  /** Searches a large cluster a few servers at a time, when no control server has answered. */
  private void queryNextServers(String ingestorId) {
    List<IngestorRoute.Server> servers = directory.listDataServers();
    if (servers.size() > MAX_QUERIED_SERVER_COUNT
        && loop.getMonotonicNanos() - nextSearchNanos >= 0) {
      nextSearchNanos = loop.getMonotonicNanos() + SEARCH_INTERVAL_NANOS;
      int startIndex = loop.getRandom().nextInt(servers.size());
      queryServers(
          ingestorId,
          IntStream.range(startIndex, startIndex + MAX_QUERIED_SERVER_COUNT)
              .mapToObj(index -> servers.get(index % servers.size()))
              .toList());
    }
  }

  private void queryServers(String ingestorId, List<IngestorRoute.Server> servers) {
    RouteMessage query = new RouteMessage.Query(ingestorId, routes.get(ingestorId));
    servers.forEach(server -> endpoint.send(server.name(), Network.Lane.LIVE, query));
  }

  private void handleMessage(String sender, RouteMessage message) {
    switch (message) {
      case RouteMessage.Query query -> runOnEachShard(cache -> cache.answerQuery(sender, query));
      case RouteMessage.Claim claim -> applyClaim(sender, claim);
    }
  }

  private void runOnEachShard(Consumer<RouteCache> action) {
    for (RouteCache cache : caches) {
      if (cache.equals(this)) {
        action.accept(cache);
      } else {
        cache.loop.execute(() -> action.accept(cache));
      }
    }
  }

  private void answerQuery(String sender, RouteMessage.Query query) {
    for (IngestorRoute route : Arrays.asList(routes.get(query.ingestorId()), query.known())) {
      List<Integer> indexes = new ArrayList<>();
      for (int i = 0; route != null && partitions != null && i < route.primaries().size(); i++) {
        if (partitions.getLogic(route.firstPartitionId() + i) != null) {
          indexes.add(i);
        }
      }
      if (route != null
          && !hasReplaced(query.known(), route)
          && (!indexes.isEmpty() || hasReplaced(route, query.known()))) {
        endpoint.send(
            sender, Network.Lane.LIVE, new RouteMessage.Claim(query.ingestorId(), route, indexes));
        return;
      }
    }
  }

  /** Whether {@code route} has replaced {@code former}, whose closed partitions may still exist. */
  private static boolean hasReplaced(
      @Nullable IngestorRoute route, @Nullable IngestorRoute former) {
    return route != null
        && former != null
        && route.firstPartitionId() != former.firstPartitionId()
        && route.isNewerThan(former);
  }

  private void applyClaim(String sender, RouteMessage.Claim claim) {
    IngestorRoute cached = routes.get(claim.ingestorId());
    if (hasReplaced(cached, claim.route())) {
      return;
    }
    IngestorRoute base =
        cached != null && cached.firstPartitionId() == claim.route().firstPartitionId()
            ? cached
            : claim.route();
    List<IngestorRoute.Server> primaries = new ArrayList<>(base.primaries());
    for (IngestorRoute.Server server : directory.listDataServers()) {
      if (server.name().equals(ShardAddresses.getServer(sender))) {
        claim
            .partitionIndexes()
            .forEach(index ->
                primaries.set(index, new IngestorRoute.Server(sender, server.nativeAddress())));
      }
    }
    routes.put(
        claim.ingestorId(),
        new IngestorRoute(
            base.firstPartitionId(),
            base.schema(),
            base.keyField(),
            primaries,
            base.replicas(),
            base.options(),
            base.formerKeys(),
            base.restoreGaps(),
            base.lineage(),
            base.revision()));
    Round round = rounds.get(claim.ingestorId());
    if (round != null && cached == null) {
      finishFromCache(claim.ingestorId(), round);
    }
  }
}

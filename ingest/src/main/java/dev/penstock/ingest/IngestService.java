package dev.penstock.ingest;

import dev.penstock.client.protocol.Transport;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.system.NettyEventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One server's entry points for records: the native listener and the HTTP call. */
public final class IngestService implements AutoCloseable {
  /** Few, because a small body can decode to a large batch, whose size is reserved afterwards. */
  private static final int WORKER_COUNT = 4;

  private static final long PRODUCER_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final PipelineAccounts accounts = new PipelineAccounts();

  private final ExecutorService workerThreads = createWorkerThreads();
  private final PipelineWorkers workers = new PipelineWorkers(workerThreads, WORKER_COUNT);

  private final RejectionLog rejections = new RejectionLog(System::nanoTime);
  private final NativeSession.Context nativeContext;
  private final HttpSubmission.Context httpContext;
  private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private volatile @Nullable SslContext nativeTls;
  private final String clusterId;
  private final AtomicLong lastRequestNanos;
  private final SessionMover mover = new SessionMover();
  private final List<RouteCache> routeCaches = new CopyOnWriteArrayList<>();
  private final List<NativeRouter.Context> shards = new CopyOnWriteArrayList<>();

  /**
   * Registers the protocols between servers. Called on the event loop.
   *
   * @param partitions null on a server without the data role
   */
  public IngestService(
      String clusterId,
      EventLoop loop,
      Network network,
      @Nullable Partitions partitions,
      ClusterDirectory directory) {
    this.clusterId = clusterId;
    lastRequestNanos = new AtomicLong(loop.getMonotonicNanos() - PRODUCER_IDLE_NANOS);
    nativeContext = createContext(loop, network, partitions, directory);
    httpContext =
        new HttpSubmission.Context(
            loop,
            nativeContext.routes(),
            shards,
            new ProducerPool(),
            new GatewayMeter(),
            rejections,
            workers);
  }

  /** Adds the server's next shard. Called on its loop, before {@link #listen}. */
  public void addShard(
      NettyEventLoop loop, Network network, Partitions partitions, ClusterDirectory directory) {
    var _ = createContext(loop, network, partitions, directory);
  }

  private NativeSession.Context createContext(
      EventLoop loop,
      Network network,
      @Nullable Partitions partitions,
      ClusterDirectory directory) {
    Map<EventExecutor, LoopHandOff> handOffs = new ConcurrentHashMap<>();
    LocalAppender appender = new LocalAppender(partitions);
    RouteCache routes = new RouteCache(loop, network, partitions, directory, routeCaches);
    Forwarder forwarder = new Forwarder(loop, network, appender);
    routes.setMoveListener(forwarder::interruptMovedRequests);
    NativeSession.Context context =
        new NativeSession.Context(
            clusterId,
            thread -> handOffs.computeIfAbsent(thread, _ -> new LoopHandOff(loop, thread)),
            directory,
            routes,
            new NativeRouter.Context(loop, routes, appender, forwarder, lastRequestNanos),
            accounts,
            rejections,
            workers,
            mover);
    mover.addShard(context);
    shards.add(context.routing());
    return context;
  }

  /**
   * Starts the native listener on {@code threads} and returns its address; blocks while binding.
   */
  public InetSocketAddress listen(
      EventLoopGroup threads, InetSocketAddress address, @Nullable SslContext tls) {
    nativeTls = tls;
    return Transport.listen(
        threads,
        address,
        channel -> {
          channels.add(channel);
          Transport.addHandlers(channel, nativeTls, new NativeSession(nativeContext));
        });
  }

  /** Uses {@code tls} for new connections. The result closes the connections that are open now. */
  public Runnable replaceTls(SslContext tls) {
    nativeTls = tls;
    ChannelGroup earlier = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    earlier.addAll(channels);
    return () -> {
      var _ = earlier.close();
    };
  }

  /**
   * Caches the route of an ingestor that has a replica here, so that other servers can find it
   * while every control server is down. Called on the event loop.
   */
  public void prefetchRoute(String ingestorId) {
    httpContext.routes().refreshRoute(ingestorId, _ -> {});
  }

  /** Returns whether a native request has arrived in the last 600 ms. Thread-safe. */
  public boolean hasActiveProducers() {
    NativeRouter.Context routing = nativeContext.routing();
    return routing.loop().getMonotonicNanos() - routing.lastRequestNanos().get()
        < PRODUCER_IDLE_NANOS;
  }

  /** Returns the bytes that requests in progress occupy. Thread-safe. */
  public long getBufferedBytes() {
    return accounts.getUsedBytes();
  }

  /** Returns the estimated processor time of all HTTP requests so far. Thread-safe. */
  public long getGatewayNanos() {
    return httpContext.meter().getTotalNanos();
  }

  /** Returns how many requests wait for admission, by pipeline. Thread-safe. */
  public Map<String, Integer> countWaitingRequests() {
    return accounts.countWaitingRequests();
  }

  /** Returns the requests that were recently rejected as invalid. Thread-safe. */
  public List<Inspector.Rejections> listRejections() {
    return rejections.listRejections();
  }

  /** Starts {@code POST /v1/ingestors/{id}/records}. Thread-safe. */
  public Upload startUpload(IngestRequest request) {
    return new HttpUpload(httpContext, request, accounts.getAccount(request.ingestorId()));
  }

  @Override
  public void close() {
    workerThreads.shutdown();
  }

  private static ExecutorService createWorkerThreads() {
    return new ThreadPoolExecutor(
        WORKER_COUNT,
        WORKER_COUNT,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name("penstock-ingest-worker-", 1).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}

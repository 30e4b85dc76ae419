package dev.penstock.ingest;

import dev.penstock.client.ClientOptions;
import dev.penstock.client.protocol.Transport;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.protocol.RecordCodec;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Worker;
import dev.penstock.slice.Barrier;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Three servers with real entry points around a model of the partitions and the control plane. They
 * share one event loop, which owns all mutable state.
 */
final class TestCluster implements AutoCloseable, EventLoop, ClusterDirectory {
  static final String INGESTOR = "north.meters";
  static final String TOKEN = "secret";
  static final int PARTITION_COUNT = 3;
  static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false), new Field("value", FieldType.INT, false));

  /** A record in a partition. */
  record Stored(String id, Map<String, Object> values) {}

  private record Receipt(long contentHash, AppendResult.Accepted accepted) {}

  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final Random random = new Random(1);
  private final List<Server> servers = new ArrayList<>();
  private final Map<Long, List<Stored>> records = new TreeMap<>();
  private final Map<String, TreeMap<Long, Receipt>> receipts = new HashMap<>();
  private final List<Throwable> loopFailures = new ArrayList<>();

  final int[] primaries = {0, 1, 2};
  final Set<Long> fullPartitionIds = new HashSet<>();
  final Set<Long> recoveringPartitionIds = new HashSet<>();
  private final List<AppendRequest> unsentShares = new ArrayList<>();
  final List<Runnable> waitingRequests = new ArrayList<>();
  long firstPartitionId = 100;
  Schema schema = SCHEMA;
  long revision = 1;
  List<RestoreGap> restoreGaps = List.of();
  boolean deleted;
  boolean controlAvailable = true;
  double faultProbability;
  int refusalCount;
  final AtomicLong acceptedRequestCount = new AtomicLong();

  /** Whether only timers advance the monotonic clock, so that a pause of the JVM does not count. */
  boolean usesVirtualClock;

  private final AtomicLong virtualNanos = new AtomicLong(System.nanoTime());

  TestCluster() {
    runOnLoop(() -> IntStream.range(0, 3).forEach(index -> servers.add(new Server(index))));
  }

  IngestService getService(int index) {
    return servers.get(index).service;
  }

  ClientOptions getClientOptions() {
    return ClientOptions.of(servers.stream().map(server -> server.address).toList(), TOKEN);
  }

  void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, thread).join();
  }

  <T> T getOnLoop(Supplier<T> query) {
    return CompletableFuture.supplyAsync(query, thread).join();
  }

  List<Stored> getRecords() {
    return getOnLoop(() -> records.values().stream().flatMap(List::stream).toList());
  }

  void changeSchema(Field... fields) {
    runOnLoop(() -> {
      schema = Schema.of(fields);
      revision++;
    });
  }

  /** Makes a server append without answering. */
  void silenceServer(int index) {
    runOnLoop(() -> servers.get(index).silent = true);
  }

  /** Silences a server, and moves its partitions after a delay. */
  void failOver(int index) {
    silenceServer(index);
    runOnLoop(() -> {
      schedule(
          TimeUnit.MILLISECONDS.toNanos(100),
          () ->
              Arrays.setAll(
                  primaries, i -> primaries[i] == index ? (index + 1) % 3 : primaries[i]));
    });
  }

  @Override
  public void close() {
    servers.forEach(server -> {
      Transport.stopThreads(server.threads);
      server.service.close();
    });
    List<Throwable> failures = getOnLoop(() -> List.copyOf(loopFailures));
    thread.shutdownNow();
    if (!failures.isEmpty()) {
      throw new AssertionError("A loop task failed", failures.getFirst());
    }
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    long dueNanos = virtualNanos.get() + delayNanos;
    var future =
        thread.schedule(
            () -> {
              virtualNanos.accumulateAndGet(dueNanos, Math::max);
              try {
                task.run();
              } catch (RuntimeException e) {
                loopFailures.add(e);
              }
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public long getMonotonicNanos() {
    return usesVirtualClock ? virtualNanos.get() : System.nanoTime();
  }

  @Override
  public long getBusyNanos() {
    return 0;
  }

  @Override
  public long getEpochNanos() {
    return 0;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Worker createWorker(String name) {
    return new Worker() {
      @Override
      public <T> void submit(
          Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        execute(() -> {
          try {
            T result = task.call();
            execute(() -> onSuccess.accept(result));
          } catch (Exception e) {
            onFailure.accept(e);
          }
        });
      }
    };
  }

  @Override
  public void locateIngestor(String ingestorId, Consumer<Lookup> callback) {
    if (controlAvailable) {
      List<IngestorRoute.Server> addresses =
          Arrays.stream(primaries).mapToObj(listDataServers()::get).toList();
      Lookup lookup =
          deleted || !ingestorId.equals(INGESTOR)
              ? new Lookup.NotFound()
              : new Lookup.Found(
                  new IngestorRoute(
                      firstPartitionId,
                      schema,
                      "meter",
                      addresses,
                      listDataServers(),
                      Map.of(),
                      List.of(),
                      restoreGaps,
                      List.of(),
                      1),
                  true);
      execute(() -> callback.accept(lookup));
    }
  }

  @Override
  public List<IngestorRoute.Server> listDataServers() {
    return servers.stream()
        .map(server ->
            new IngestorRoute.Server(
                server.getLocalName(), "127.0.0.1:" + server.address.getPort()))
        .toList();
  }

  @Override
  public Authorization authorizeProducer(String token, String ingestorId) {
    return token.equals(TOKEN) ? Authorization.GRANTED : Authorization.DENIED;
  }

  private AppendResult applyRequest(AppendRequest request) {
    String producerId = ProducerTable.getProducerId(request.producerId());
    TreeMap<Long, Receipt> known =
        receipts.computeIfAbsent(request.partitionId() + producerId, _ -> new TreeMap<>());
    long lastSequence = known.isEmpty() ? -1 : known.lastKey();
    Receipt receipt = known.get(request.sequence());
    if (receipt != null) {
      return receipt.contentHash == request.contentHash()
          ? receipt.accepted
          : refuse(Reason.CONTENT_CONFLICT);
    } else if (request.sequence() < lastSequence) {
      return refuse(Reason.SEQUENCE_TOO_OLD);
    } else if (request.batch() == null) {
      return refuse(Reason.NOT_FOUND);
    } else if (request.producerId().startsWith(Partitions.REJECTION_PREFIX)) {
      return refuse(Reason.REJECTED);
    } else if (request.previousSequence() > lastSequence) {
      return refuse(Reason.MISSING_PREDECESSOR);
    } else if (fullPartitionIds.contains(request.partitionId())
        || random.nextDouble() < faultProbability) {
      return refuse(Reason.BACKPRESSURE);
    }
    Batch batch = request.batch();
    for (EncodedShare share : request.otherShares()) {
      unsentShares.add(
          new AppendRequest(
              share.partitionId(),
              request.producerId(),
              request.sequence(),
              -1,
              request.contentHash(),
              BatchCodec.decode(batch.schema(), ByteBuffer.wrap(share.rows())),
              revision,
              List.of()));
    }
    List<Stored> log = records.computeIfAbsent(request.partitionId(), _ -> new ArrayList<>());
    var accepted =
        new AppendResult.Accepted(
            request.partitionId(), log.size(), batch.rowCount(), revision, schema);
    for (int row = 0; row < batch.rowCount(); row++) {
      Map<String, Object> values = new HashMap<>();
      for (int i = 0; i < batch.schema().size(); i++) {
        values.put(batch.schema().getField(i).name(), batch.getValue(row, i));
      }
      log.add(new Stored(Origin.getIdPrefix(request.partitionId()) + log.size(), values));
    }
    acceptedRequestCount.incrementAndGet();
    known.put(request.sequence(), new Receipt(request.contentHash(), accepted));
    if (known.size() > Partitions.RECEIPT_WINDOW) {
      known.pollFirstEntry();
    }
    return random.nextDouble() < faultProbability ? refuse(Reason.INTERRUPTED) : accepted;
  }

  /** Appends the producer's unsent shares, as its verdict's partition does before it answers. */
  private AppendResult forwardShares(String producerId, AppendResult result) {
    if (!(result instanceof AppendResult.Accepted verdict)) {
      return result;
    }
    List<AppendResult.Accepted> others = new ArrayList<>();
    for (AppendRequest share : List.copyOf(unsentShares)) {
      if (share.producerId().equals(producerId)) {
        AppendResult shareResult = applyRequest(share);
        if (!(shareResult instanceof AppendResult.Accepted accepted)) {
          return shareResult;
        }
        unsentShares.remove(share);
        others.add(accepted);
      }
    }
    return others.isEmpty() ? verdict : new AppendResult.AcceptedShares(verdict, others);
  }

  private AppendResult refuse(Reason reason) {
    refusalCount++;
    return new AppendResult.Refused(reason, reason.name(), -1);
  }

  private final class Server implements Network, Partitions {
    final int index;
    final Map<Class<?>, BiConsumer<String, byte[]>> receivers = new HashMap<>();
    final EventLoopGroup threads = Transport.createThreads("ingest", 1);
    final IngestService service;
    final InetSocketAddress address;
    boolean silent;

    Server(int index) {
      this.index = index;
      service = new IngestService("cluster-1", TestCluster.this, this, this, TestCluster.this);
      address =
          service.listen(threads, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
    }

    @Override
    public String getLocalName() {
      return String.valueOf(index);
    }

    @Override
    public <M> Endpoint<M> openEndpoint(Class<M> type, BiConsumer<String, M> receiver) {
      RecordCodec<M> codec = RecordCodec.of(type);
      receivers.put(type, (sender, bytes) -> receiver.accept(sender, codec.decode(bytes)));
      return (server, _, message) ->
          execute(() ->
              servers
                  .get(Integer.parseInt(server))
                  .receivers
                  .get(type)
                  .accept(getLocalName(), codec.encode(message)));
    }

    @Override
    public void addPeerListener(PeerListener listener) {}

    @Override
    public void runAfterRecovery(long partitionId, Runnable task) {
      if (isAssignedPrimary(partitionId) && recoveringPartitionIds.contains(partitionId)) {
        waitingRequests.add(task);
      } else {
        task.run();
      }
    }

    @Override
    public void append(AppendRequest request, Consumer<AppendResult> callback) {
      AppendResult result =
          getLogic(request.partitionId()) == null
              ? refuse(Reason.NOT_PRIMARY)
              : forwardShares(request.producerId(), applyRequest(request));
      if (!silent) {
        execute(() -> callback.accept(result));
      }
    }

    @Override
    public boolean isAssignedPrimary(long partitionId) {
      long partitionIndex = partitionId - firstPartitionId;
      return !deleted
          && partitionIndex >= 0
          && partitionIndex < PARTITION_COUNT
          && primaries[(int) partitionIndex] == index;
    }

    @Override
    public Barrier.IngestorLogic getLogic(long partitionId) {
      boolean serving =
          isAssignedPrimary(partitionId) && !recoveringPartitionIds.contains(partitionId);
      return serving ? new Barrier.IngestorLogic(schema, "meter") : null;
    }
  }
}

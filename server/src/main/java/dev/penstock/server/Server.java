package dev.penstock.server;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.consensus.ConsensusProxy;
import dev.penstock.consensus.RatisConsensus;
import dev.penstock.control.ControlAgent;
import dev.penstock.control.agent.ShardRouter;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.CrashReports;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.leader.ColdBackup;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.core.HeapBudget;
import dev.penstock.engine.DataPlane;
import dev.penstock.engine.InspectorClient;
import dev.penstock.engine.ShardInspector;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.Planner;
import dev.penstock.ingest.IngestService;
import dev.penstock.log.LogConfig;
import dev.penstock.log.storage.Resharding;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.runtime.Disk;
import dev.penstock.runtime.mesh.HostPort;
import dev.penstock.runtime.mesh.MeshNetwork;
import dev.penstock.runtime.system.FileDisk;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.system.SystemProbe;
import dev.penstock.runtime.tls.TlsIdentity;
import dev.penstock.server.api.ApiServer;
import dev.penstock.server.api.BackupEndpoints;
import dev.penstock.server.api.CredentialEndpoints;
import dev.penstock.server.backup.BackupPeers;
import dev.penstock.server.config.CertificateStore;
import dev.penstock.server.config.Credentials;
import dev.penstock.server.config.DataDirectory;
import dev.penstock.server.config.ServerConfig;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.metrics.MetricsService;
import dev.penstock.server.state.FileStateDisk;
import dev.penstock.server.table.DeferredTableResolver;
import dev.penstock.server.table.TableService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server process: assembles the control role, the data role or both. It is crash-only: every
 * acknowledged write is durable, so stopping is an optional hand-over followed by a halt.
 */
public final class Server {
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HAND_OVER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_FORWARDING_PERIOD = Duration.ofMillis(2500);
  private static final Duration FORWARDING_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(100);
  private static final long CATCH_UP_POLL_NANOS = 10_000_000;
  private static final String SECRET_VARIABLE_PREFIX = "PENSTOCK_SECRET_";
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  private final ServerConfig config;
  private final Credentials credentials;
  private final DataDirectory dataDirectory;
  private final CertificateStore certificates;
  private final ServerLoops loops;
  private final JunctionCompiler compiler =
      new JunctionCompiler(new DeferredTableResolver(this::getTables));
  private volatile @Nullable TableService tables;
  private final ConnectorRegistry connectors;
  private volatile @Nullable ControlAgent agent;
  private volatile @Nullable MetricsService metrics;
  private final ShardRouter router;
  private final DataShards shards;
  private @Nullable IngestService ingest;
  private @Nullable BackupPeers backupPeers;
  private @Nullable RatisConsensus consensus;
  private @Nullable AgentStateRecorder stateRecorder;

  private Server(ServerConfig config, Path configDirectory) throws IOException {
    this.config = config;
    credentials = Credentials.read(configDirectory);
    TlsIdentity identity = credentials.identity();
    if (!identity.getName().equals(config.name())) {
      throw new IOException(
          "name=" + config.name() + ", but the certificate is for " + identity.getName());
    }
    Thread.ofPlatform().name("warm-up").daemon().start(compiler::warmUp);
    if (config.hasRole(ServerConfig.DATA_ROLE)) {
      Thread.ofPlatform().name("data-warm-up").daemon().start(WarmUp::runFormats);
      WarmUp.initializeDataPlane();
    }
    dataDirectory =
        DataDirectory.open(
            configDirectory.resolve(config.dataDirectory()).normalize(),
            identity.getClusterId(),
            config.name(),
            LOCK_TIMEOUT);
    certificates = new CertificateStore(identity, configDirectory, dataDirectory);
    loops =
        new ServerLoops(certificates.getIdentity(), config.toPeerAddress(), convertLogDirectory());
    String secrets = config.secretsDirectory();
    connectors =
        new ConnectorRegistry(
            new SecretResolver(
                SECRET_VARIABLE_PREFIX, secrets == null ? null : configDirectory.resolve(secrets)),
            ConnectorBudget.createForProcess(),
            loops.sinkThreads);
    router =
        new ShardRouter(
            config.name(),
            name -> Objects.requireNonNull(agent).findServer(name),
            loops.supervisor,
            report -> Objects.requireNonNull(agent).report(report));
    shards = new DataShards(loops, router, connectors, compiler);
  }

  /**
   * Starts the server that {@code configFile} describes, and returns once its ports are open.
   *
   * @param bootstrap whether it may create a new cluster if no control server has any state
   * @param coldBackupTime when the data directories were copied, if all servers start from copies
   * @param tokenPolicy what happens to the tokens of those copies
   */
  public static Server start(
      Path configFile,
      boolean bootstrap,
      @Nullable Instant coldBackupTime,
      ColdBackup.@Nullable TokenPolicy tokenPolicy)
      throws IOException {
    ServerConfig config = ServerConfig.read(configFile);
    if (bootstrap && !config.hasRole(ServerConfig.CONTROL_ROLE)) {
      throw new IllegalArgumentException("--bootstrap needs a server with the role control");
    }
    if (coldBackupTime != null && coldBackupTime.isAfter(Instant.now())) {
      throw new IllegalArgumentException("--restored-from is in the future: " + coldBackupTime);
    }
    if (coldBackupTime == null && tokenPolicy != null) {
      throw new IllegalArgumentException("--restored-tokens needs --restored-from");
    }
    CompilerPriority.lowerPriority();
    InetAddress bindAddress = config.resolveBindAddress();
    Path configDirectory = Objects.requireNonNull(configFile.toAbsolutePath().getParent());
    Server server = new Server(config, configDirectory);
    ColdBackup coldBackup =
        coldBackupTime == null
            ? null
            : new ColdBackup(
                Instant.EPOCH.until(coldBackupTime, ChronoUnit.NANOS),
                server.credentials.identity().getClusterId(),
                Hashes.computeSha256(server.credentials.token()),
                Credentials.readReplacedTokenHashes(configDirectory),
                tokenPolicy);
    long incarnation = new SecureRandom().nextLong();
    server.loops.supervisor.call(() -> server.createAgent(incarnation, bootstrap, coldBackup));
    Inspector inspector = server.assembleShards(incarnation);
    Objects.requireNonNull(server.stateRecorder)
        .bindToHistory(
            server.shards.testAnyPlane(DataPlane::hasLogs).join(),
            config.hasRole(ServerConfig.DATA_ROLE));
    server.openPorts(bindAddress, inspector);
    LOG.info("Started: name={}, roles={}, url={}", config.name(), config.roles(), config.toUrl());
    return server;
  }

  /** Moves this server's primaries and leadership elsewhere, within a timeout, and disconnects. */
  public void handOver() {
    try {
      getControl().handOver().get(HAND_OVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      waitUntilUnused();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("Stopping without a hand-over: {}", e.toString());
    }
    if (consensus != null) {
      consensus.announceShutdown();
    }
    closeConnections();
  }

  /**
   * Lets the emitters hand over their marks, and forwards requests until the producers have left.
   * Each learns of the move from the answer to its next request.
   */
  private void waitUntilUnused() throws InterruptedException, ExecutionException, TimeoutException {

    IngestService service = Objects.requireNonNull(ingest);
    long startNanos = System.nanoTime();
    while (config.hasRole(ServerConfig.DATA_ROLE)
        && System.nanoTime() - startNanos < MAX_FORWARDING_PERIOD.toNanos()
        && shards
            .testAnyPlane(plane ->
                plane.isDraining()
                    || service.hasActiveProducers()
                    || service.getBufferedBytes() > 0)
            .get(MAX_FORWARDING_PERIOD.toMillis(), TimeUnit.MILLISECONDS)) {
      Thread.sleep(FORWARDING_POLL_INTERVAL);
    }
  }

  /**
   * A halting JVM waits up to 300 ms for threads in native code. With its sockets open, clients and
   * peers would wait as long for answers.
   */
  private void closeConnections() {
    Thread closer = Thread.ofPlatform().name("closer").daemon().start(loops::close);
    Objects.requireNonNull(ingest).close();
    try {
      closer.join(CLOSE_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the number of shards for which the log directory is then valid. */
  private int convertLogDirectory() throws IOException {
    return config.hasRole(ServerConfig.DATA_ROLE)
        ? Resharding.convertDirectory(
            new FileDisk(dataDirectory.getLogDirectory()),
            config.resolveShardCount(),
            new SecureRandom())
        : config.resolveShardCount();
  }

  /** Runs on the supervisor's loop. The agent starts after the shard is assembled. */
  private ControlAgent createAgent(
      long incarnation, boolean bootstrap, @Nullable ColdBackup coldBackup) throws IOException {
    NettyEventLoop loop = loops.supervisor;
    MeshNetwork network = loops.controlNetwork;
    List<String> controlServers = List.copyOf(config.controlServers().keySet());
    controlServers.forEach(network::monitorServer);
    config.controlServers().forEach((name, at) -> loops.setAddress(name, HostPort.parse(at)));
    boolean hasDataRole = config.hasRole(ServerConfig.DATA_ROLE);
    ControlAgent agent =
        new ControlAgent(
            loop,
            network,
            new ControlAgent.Options(describe(), incarnation, controlServers, credentials.token()),
            hasDataRole
                ? new ShardSlices(
                    router,
                    loops.shards.getFirst().loop(),
                    id -> Objects.requireNonNull(ingest).prefetchRoute(id))
                : null,
            this::learnAddress);
    this.agent = agent;
    ReleaseGuard releaseGuard = new ReleaseGuard(dataDirectory.readFeatureLevel());
    network.setOutdatedPeerListener(releaseGuard::handleOutdatedPeer);
    AgentStateRecorder recorder = new AgentStateRecorder(dataDirectory, loops, agent);
    stateRecorder = recorder;
    metrics =
        new MetricsService(loop, network, controlServers, dataDirectory.getMetricsDirectory());
    agent.setFeatureLevelListener(level -> {
      getMetrics().setFeatureLevel(level);
      releaseGuard.setFeatureLevel(level);
      recorder.recordFeatureLevel(level);
    });
    agent.setTrustListener(certificates::mergePolicy);
    agent.setTokenStore(dataDirectory.readTokens(), recorder::recordTokens);
    loops.startMonitoring(agent::handleDataReset);
    if (config.hasRole(ServerConfig.CONTROL_ROLE)) {
      RatisConsensus.Options options =
          new RatisConsensus.Options(
              dataDirectory.getControlDirectory(),
              controlServers,
              bootstrap,
              RatisConsensus.Options.DEFAULT_SNAPSHOT_INTERVAL);
      consensus = new RatisConsensus(loop, network, options);
      agent.startController(
          loops.controller,
          new ConsensusProxy(consensus, loop, loops.controller),
          new Planner(compiler, connectors),
          config.resolveMinDataServerCount(),
          coldBackup);
    }
    return agent;
  }

  private Inspector assembleShards(long incarnation) throws IOException {
    NettyEventLoop loop = loops.shards.getFirst().loop();
    MeshNetwork network = loops.shards.getFirst().network();
    tables =
        loop.call(() ->
            new TableService(
                loop,
                network,
                List.copyOf(config.controlServers().keySet()),
                dataDirectory.getTableDirectory()));
    if (config.hasRole(ServerConfig.DATA_ROLE)) {
      createDataPlanes(incarnation);
    }
    backupPeers = shards.createBackupPeers();
    List<DataPlane> planes = shards.getPlanes();
    DataPlane first = planes.isEmpty() ? null : planes.getFirst();
    IngestService service =
        loop.call(() ->
            new IngestService(
                credentials.identity().getClusterId(),
                loop,
                network,
                first == null ? null : first.getPartitions(),
                new ControlDirectory(getControl(), loop)));
    ingest = service;
    for (int index = 1; index < planes.size(); index++) {
      ServerLoops.ShardLoop shard = loops.shards.get(index);
      DataPlane plane = planes.get(index);
      shard
          .loop()
          .call(() -> {
            service.addShard(
                shard.loop(),
                shard.network(),
                plane.getPartitions(),
                new ControlDirectory(getControl(), shard.loop()));
            return new InspectorClient(shard.loop(), shard.network(), plane);
          });
    }
    if (first != null) {
      observeShards(service);
    }
    return new ShardInspector(
        loop.call(() -> new InspectorClient(loop, network, first, service::listRejections)),
        name -> Objects.requireNonNull(agent).getShardCount(name));
  }

  private void observeShards(IngestService service) throws IOException {
    Map<Long, DataPlane> planesByThreadId = new HashMap<>();
    for (NettyEventLoop loop : loops.listShardLoops()) {
      DataPlane plane = shards.getPlanes().get(loop.getShard().getIndex());
      loop.execute(() -> plane.setShardLoad(() -> shards.getLoad(service.countWaitingRequests())));
      getMetrics().addSource(callback -> loop.execute(() -> plane.sampleActivity(callback)));
      planesByThreadId.put(loop.call(() -> Thread.currentThread().threadId()), plane);
    }
    loops.setCrashReporter(index -> {
      String nodeId = shards.getPlanes().get(index).findRunningNodeId();
      return nodeId == null
          ? CompletableFuture.completedFuture(null)
          : CrashReports.reportCrash(getControl(), config.name(), nodeId);
    });
    new OutOfMemoryReporter(dataDirectory.getAllocatorFile(), planesByThreadId)
        .start(nodeId -> CrashReports.reportOutOfMemory(getControl(), config.name(), nodeId));
  }

  private void createDataPlanes(long incarnation) throws IOException {
    Disk disk =
        new FileDisk(
            dataDirectory.getLogDirectory(),
            SyncDelay.createHook(
                Objects.requireNonNull(dataDirectory.getLogDirectory().getParent())));
    shards.createPlanes(
        disk,
        new FileStateDisk(dataDirectory.getStateDirectory(), HeapBudget.STATE_INDEX_BYTES),
        createLogConfig(),
        incarnation);
    loops.supervisor.execute(() ->
        Objects.requireNonNull(agent)
            .startHealthMonitor(
                new SystemProbe(loops.supervisor, loops.listShardLoops(), disk),
                shards::getWriteAgeNanos,
                shards::pollDiskFull));
  }

  private LogConfig createLogConfig() {
    LogConfig logConfig = LogConfig.createDefault();
    if (config.diskBudgetMiB() != null) {
      logConfig = logConfig.withDiskBudgetBytes(config.diskBudgetMiB() << 20);
    }
    if (config.cacheMiB() != null) {
      logConfig = logConfig.withCacheBytes(config.cacheMiB() << 20);
    }
    return logConfig;
  }

  /** Registers last, so that nothing is placed on a server whose ports are still closed. */
  private void openPorts(InetAddress bindAddress, Inspector inspector) throws IOException {
    TlsIdentity identity = certificates.getIdentity();
    IngestService service = Objects.requireNonNull(ingest);
    loops.listen(new InetSocketAddress(bindAddress, config.ports().peer()));
    service.listen(
        loops.sourceThreads,
        new InetSocketAddress(bindAddress, config.ports().ingest()),
        config.usesClientTls() ? identity.createNativeServerContext() : null);
    ApiServer api =
        new ApiServer(
            config.name(),
            getControl(),
            inspector,
            getMetrics(),
            service::startUpload,
            getTables()::storeTable,
            compiler,
            connectors);
    api.addEndpoints(
        new CredentialEndpoints(getControl(), certificates::getIdentity, certificates::getError),
        new BackupEndpoints(
            getControl(),
            Objects.requireNonNull(backupPeers),
            getTables(),
            identity.getClusterId()));
    api.start(
        bindAddress.getHostAddress(),
        config.ports().http(),
        config.usesClientTls() ? identity.createHttpServerContext() : null);
    certificates.startReloading(
        new CertificateSwitcher(
            loops, service, api, config.usesClientTls(), identity.getCertificate()));
    loops.supervisor.execute(
        () -> Objects.requireNonNull(agent).setGatewayCost(service::getGatewayNanos));
    loops.supervisor.execute(this::registerWhenCaughtUp);
    getTables().startCollection(getControl()::listUsedTables);
    Objects.requireNonNull(agent)
        .setJobListener(
            new JobDispatcher(
                new ClusterServices(getControl(), inspector, compiler, connectors),
                config.name(),
                loops.supervisor));
  }

  /** A control server counts as up only once it can stand in for another one. */
  private void registerWhenCaughtUp() {
    ControlAgent localAgent = Objects.requireNonNull(agent);
    if (consensus == null) {
      localAgent.start();
    } else if (consensus.isCaughtUp()) {
      localAgent.setMissingTables(true);
      getTables()
          .startRepair(
              consensus.hasResumedAfterCleanStop(),
              () -> loops.supervisor.execute(() -> localAgent.setMissingTables(false)));
      localAgent.start();
    } else {
      loops.supervisor.schedule(CATCH_UP_POLL_NANOS, this::registerWhenCaughtUp);
    }
  }

  private TableService getTables() {
    return Objects.requireNonNull(tables);
  }

  private MetricsService getMetrics() {
    return Objects.requireNonNull(metrics);
  }

  private ControlClient getControl() {
    return Objects.requireNonNull(agent).getClient();
  }

  private ServerInfo describe() {
    return new ServerInfo(
            config.name(),
            config.hasRole(ServerConfig.CONTROL_ROLE),
            config.hasRole(ServerConfig.DATA_ROLE),
            Objects.requireNonNullElse(config.zone(), ""),
            Map.of(
                ServerInfo.PEER_ADDRESS, config.toPeerAddress().toString(),
                ServerInfo.HTTP_ADDRESS, config.toUrl(),
                ServerInfo.NATIVE_ADDRESS, config.toNativeAddress().toString()))
        .withShardCount(loops.shards.size());
  }

  /** A control server's registered address may be older than the configured one. */
  private void learnAddress(ServerInfo server) {
    String address = server.addresses().get(ServerInfo.PEER_ADDRESS);
    if (address != null && !config.controlServers().containsKey(server.name())) {
      loops.setAddress(server.name(), HostPort.parse(address));
    }
    if (server.data() && config.hasRole(ServerConfig.DATA_ROLE)) {
      loops.addDataPeer(server);
    }
  }
}

package dev.penstock.control;

import dev.penstock.control.agent.AgentClient;
import dev.penstock.control.agent.CallDispatcher;
import dev.penstock.control.agent.HealthMonitor;
import dev.penstock.control.agent.LinkMonitor;
import dev.penstock.control.agent.LoadMonitor;
import dev.penstock.control.agent.LocalSlice;
import dev.penstock.control.agent.PeerProber;
import dev.penstock.control.agent.ReadinessProbe;
import dev.penstock.control.agent.ServerDirectory;
import dev.penstock.control.agent.TokenCache;
import dev.penstock.control.agent.UnansweredHellos;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.control.leader.ColdBackup;
import dev.penstock.control.leader.Controller;
import dev.penstock.control.leader.Environment;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.ObservedState;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.protocol.StoredTokens;
import dev.penstock.graph.Planner;
import dev.penstock.protocol.Release;
import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.MachineProbe;
import dev.penstock.runtime.Network;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control plane's representative on every server. It keeps a session with the leader, applies
 * the leader's updates, and sends reports. Used only on the event loop, except for its client.
 */
public final class ControlAgent {
  private static final Logger LOG = LoggerFactory.getLogger(ControlAgent.class);
  private static final long HELLO_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** An election usually ends sooner, and extending long backlogs takes time on the shards. */
  private static final long EXTENSION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * How long a new process waits for the leader, whose tokens are current, before it asks peers.
   */
  private static final long DIRECTORY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How long a report that no change waits for may be held, to share a message with others. */
  private static final long LAZY_STATUS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Updates are acknowledged with the next report, or else after this many. */
  private static final int UPDATES_PER_ACKNOWLEDGEMENT = 4;

  /**
   * Multiplied by the slowdown factor, the time over which agents reconnect to a control server.
   */
  private static final long RECONNECT_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * The agent's settings.
   *
   * @param incarnation a random number that identifies this run of the process
   * @param bootstrapToken the secret of the administrator that exists from the start
   */
  public record Options(
      ServerInfo info, long incarnation, List<String> controlServers, String bootstrapToken) {}

  private final EventLoop loop;
  private final Options options;
  private final Consumer<ServerInfo> addressListener;
  private final Network.Endpoint<ControllerMessage> controllers;
  private final Network.Endpoint<AgentMessage> peers;
  private final @Nullable LocalSlice slice;
  private final ServerDirectory directory;
  private final TokenCache tokens;
  private final CallDispatcher dispatcher;
  private final PeerProber prober;
  private final LoadMonitor loadMonitor;
  private final LinkMonitor linkMonitor;
  private final UnansweredHellos hellos;
  private final Set<String> probingPeers = new TreeSet<>();
  private final Set<String> reconnectingServers = new TreeSet<>();

  /** The control servers whose last answer named another history than {@link #historyId}. */
  private final Set<String> foreignServers = new TreeSet<>();

  private final ControlClient client;

  private List<Report> queuedReports = new ArrayList<>();
  private long sessionId = 1;
  private long sessionEndNanos;
  private long term;
  private boolean isStarted;
  private boolean hasDirectory;
  private long appliedUpdateCount;
  private long acknowledgedUpdateCount;
  private boolean urgentStatusScheduled;
  private EventLoop.@Nullable Timer lazyStatusTimer;
  private @Nullable Controller controller;
  private @Nullable HealthMonitor healthMonitor;
  private Executor controllerExecutor = Runnable::run;
  private volatile boolean ready;
  private boolean isMissingTables;
  private @Nullable Long historyId;
  private LongConsumer historyListener = _ -> {};
  private TrustPolicy trust = TrustPolicy.EMPTY;
  private Consumer<TrustPolicy> trustListener = _ -> {};
  private int featureLevel;
  private IntConsumer featureLevelListener = _ -> {};
  private volatile Consumer<Job> jobListener = _ -> {};

  /**
   * Creates the agent and opens its endpoints.
   *
   * @param consumer the data plane; null on a server without the data role
   * @param addressListener receives each server before any slice item names it
   */
  public ControlAgent(
      EventLoop loop,
      Network network,
      Options options,
      @Nullable SliceConsumer consumer,
      Consumer<ServerInfo> addressListener) {
    this.loop = loop;
    this.options = options;
    this.addressListener = addressListener;
    this.slice = consumer == null ? null : new LocalSlice(consumer);
    this.directory = new ServerDirectory(addressListener);
    this.tokens = new TokenCache(options.bootstrapToken());
    this.peers = network.openEndpoint(AgentMessage.class, this::receiveMessage);
    this.controllers = network.openEndpoint(ControllerMessage.class, this::forwardToController);
    this.dispatcher =
        new CallDispatcher(
            loop, controllers, options.controlServers(), directory::getSlowdownFactor);
    this.prober = new PeerProber(loop, peers, this::isDataPeer, this::scheduleUrgentStatus);
    this.loadMonitor = new LoadMonitor(loop, this::scheduleLazyStatus);
    this.linkMonitor = new LinkMonitor(loop, network, peers, options.info(), directory);
    this.hellos = new UnansweredHellos(loop, directory::getSlowdownFactor);
    this.client =
        new AgentClient(
            loop,
            dispatcher,
            directory,
            tokens,
            () -> ready,
            new ReadinessProbe(loop, network, options.info(), directory, dispatcher));
    network.addPeerListener(this::handleReset);
    loop.schedule(DIRECTORY_DELAY_NANOS, this::requestDirectory);
  }

  /**
   * Starts the replicated state machine. Called on a control server, before {@link #start}.
   *
   * @param minDataServerCount how many data servers must have registered before a log is created
   */
  public void startController(Consensus consensus, Planner planner, int minDataServerCount) {
    startController(loop, consensus, planner, minDataServerCount, null);
  }

  /**
   * Starts the state machine and the leader on {@code stateLoop}, which is that of {@code
   * consensus}.
   */
  public void startController(
      EventLoop stateLoop,
      Consensus consensus,
      Planner planner,
      int minDataServerCount,
      @Nullable ColdBackup coldBackup) {
    Executor agentExecutor = stateLoop.equals(loop) ? Runnable::run : loop;
    controllerExecutor = stateLoop.equals(loop) ? Runnable::run : stateLoop;
    Controller started =
        new Controller(
            new Environment(
                stateLoop,
                options.info().name(),
                (server, lane, message) ->
                    agentExecutor.execute(() -> peers.send(server, lane, message)),
                consensus,
                planner,
                stateLoop.createWorker("control-plan"),
                stateLoop.createWorker("control-commit"),
                stateLoop.createWorker("control-preview"),
                minDataServerCount,
                info -> agentExecutor.execute(() -> addressListener.accept(info)),
                coldBackup));
    controller = started;
    controllerExecutor.execute(() -> consensus.start(started));
  }

  /** Starts looking for the leader. */
  public void start() {
    isStarted = true;
    sendHellos(sessionId);
    if (options.info().data()) {
      linkMonitor.sendPings();
    }
  }

  /**
   * Measures a data server's load and health for placement.
   *
   * @param writeAge returns the nanoseconds that the logs' unfinished write has taken, or 0
   * @param isDiskFull returns whether all logs refuse records for lack of space
   */
  public void startHealthMonitor(
      MachineProbe probe, LongSupplier writeAge, BooleanSupplier isDiskFull) {
    healthMonitor =
        new HealthMonitor(
            loop, probe, writeAge, isDiskFull, linkMonitor, loadMonitor, this::scheduleLazyStatus);
    healthMonitor.startSampling();
  }

  /** Makes placement consider the total processor time that HTTP sources' requests have taken. */
  public void setGatewayCost(LongSupplier totalNanos) {
    loadMonitor.setGatewayCost(totalNanos);
  }

  /** Probes {@code server}, because the data plane's own session with it has ended. */
  public void handleDataReset(String server, Network.ResetCause cause) {
    prober.startProbing(server, cause == Network.ResetCause.SILENT);
  }

  /** Passes the cluster's feature level before the first slice, and again when it rises. */
  public void setFeatureLevelListener(IntConsumer listener) {
    featureLevelListener = listener;
  }

  /**
   * Restricts the agent to one control history, since the slice of any other would delete this
   * server's logs. Called before {@link #start}.
   *
   * @param storedHistoryId the history that created the stored logs, or null if there are none
   * @param listener if {@code storedHistoryId} is null, receives the id before the first slice
   */
  public void setHistory(@Nullable Long storedHistoryId, LongConsumer listener) {
    historyId = storedHistoryId;
    historyListener = listener;
  }

  /**
   * Keeps a restart without a leader from undoing a revocation. Called before {@link #start}.
   *
   * @param stored what {@code writer} last received in an earlier run
   * @param writer receives each new version of the tokens' hashes, and must not block
   */
  public void setTokenStore(StoredTokens stored, Consumer<StoredTokens> writer) {
    tokens.setStore(stored, writer);
  }

  /**
   * Restricts a data server to leaders whose state includes {@code stored}, and passes each later
   * state to {@code listener}. Called before {@link #start}.
   */
  public void setObservedState(ObservedState stored, Consumer<ObservedState> listener) {
    Objects.requireNonNull(slice).setObservedState(stored, listener);
  }

  /** Declares whether this server has yet to copy lookup tables, and so counts as recovering. */
  public void setMissingTables(boolean newIsMissingTables) {
    isMissingTables = newIsMissingTables;
    scheduleLazyStatus();
  }

  /**
   * Passes each job that the leader sends to {@code listener}, which must not block. Thread-safe.
   */
  public void setJobListener(Consumer<Job> listener) {
    jobListener = listener;
  }

  /** Passes the trust policy to {@code listener}, which must not block, whenever it arrives. */
  public void setTrustListener(Consumer<TrustPolicy> listener) {
    trustListener = listener;
  }

  /** Returns a registered server, as of the slice's latest update. Thread-safe. */
  public @Nullable ServerInfo findServer(String name) {
    return directory.findServer(name);
  }

  /** Returns the number of shards of the server {@code name}; 1 if it is unknown. Thread-safe. */
  public int getShardCount(String name) {
    ServerInfo server = findServer(name);
    return server == null ? 1 : server.getShardCount();
  }

  /** Returns the thread-safe client. */
  public ControlClient getClient() {
    return client;
  }

  /** Sends a report. Without a session it is dropped, since the next one collects all reports. */
  public void report(Report report) {
    if (dispatcher.getLeader() == null) {
      return;
    }
    queuedReports.add(report);
    if (report instanceof Report.Prepared || report instanceof Report.BarrierDurable) {
      scheduleUrgentStatus();
    } else {
      scheduleLazyStatus();
    }
  }

  /** Lets a server that starts without a control majority accept tokens and locate ingestors. */
  private void requestDirectory() {
    if (!hasDirectory) {
      Stream.concat(options.controlServers().stream(), probingPeers.stream())
          .forEach(server ->
              peers.send(
                  server,
                  Network.Lane.CONTROL,
                  new AgentMessage.DirectoryRequest(tokens.getInitialDigest())));
      loop.schedule(DIRECTORY_DELAY_NANOS, this::requestDirectory);
    }
  }

  private boolean isDataPeer(String server) {
    ServerInfo info = directory.findServer(server);
    return options.info().data() && info != null && info.data();
  }

  private void receiveMessage(String sender, AgentMessage message) {
    switch (message) {
      case AgentMessage.Invitation invitation -> {
        if (isStarted && invitation.term() >= term) {
          closeSession();
          sendHello(sender);
        }
      }
      case AgentMessage.Update update -> applyUpdate(sender, update);
      case AgentMessage.FeatureLevel(int level, long senderHistoryId) -> {
        if (acceptHistory(sender, senderHistoryId)) {
          applyFeatureLevel(level);
        }
      }
      case AgentMessage.Trust(TrustPolicy policy) -> {
        trust = trust.merge(policy);
        trustListener.accept(trust);
      }
      case AgentMessage.Response response -> {
        if (!(response.result() instanceof Result.NotLeader)) {
          dispatcher.completeCall(response.requestId(), response.result());
        } else if (sender.equals(dispatcher.getLeader())) {
          closeSession();
        }
      }
      case AgentMessage.DirectoryRequest(long tokenDigest) -> {
        if (hasDirectory) {
          peers.send(sender, Network.Lane.CONTROL, new AgentMessage.Trust(trust));
          peers.send(
              sender,
              Network.Lane.CONTROL,
              tokens.createCopy(directory.listServers(), tokenDigest));
        }
      }
      case AgentMessage.Directory copy -> {
        if (appliedUpdateCount == 0) {
          hasDirectory = true;
          directory.applyCopy(copy);
          tokens.applyCopy(copy);
        }
      }
      case AgentMessage.Probe _ -> {
        if (isStarted && dispatcher.getLeader() == null) {
          sendHello(sender);
        } else {
          scheduleUrgentStatus();
        }
      }
      case AgentMessage.RunJob(Job job) -> jobListener.accept(job);
      case AgentMessage.KeepAlive _ -> {}
      case AgentMessage.Ping ping -> {
        if (!hasDirectory) {
          probingPeers.add(sender);
        }
        linkMonitor.answerPing(sender, ping);
      }
      case AgentMessage.Pong pong -> {
        prober.stopProbing(sender);
        linkMonitor.handlePong(sender, pong);
      }
    }
  }

  private boolean acceptHistory(String sender, long senderHistoryId) {
    if (historyId == null) {
      historyId = senderHistoryId;
      historyListener.accept(senderHistoryId);
    }
    if (historyId == senderHistoryId) {
      foreignServers.remove(sender);
      return true;
    }
    if (foreignServers.add(sender)) {
      LOG.error(
          "Not joining leader={}: it has historyId={}, but this server's logs belong to historyId={}."
              + " Restore the control servers' data directories, or discard the logs by starting this server with an empty one",
          sender,
          senderHistoryId,
          historyId);
    }
    return false;
  }

  /** Halts the server if it cannot run at {@code level}. A deposed leader may send an older one. */
  private void applyFeatureLevel(int level) {
    if (level > featureLevel) {
      Release release = options.info().release();
      if (!release.supportsLevel(level)) {
        throw new IllegalStateException(release.describeMismatch(level));
      }
      featureLevel = level;
      featureLevelListener.accept(level);
      if (slice != null) {
        slice.setFeatureLevel(level);
      }
    }
  }

  private void applyUpdate(String sender, AgentMessage.Update update) {
    boolean expected =
        update.complete()
            ? update.term() >= term
            : update.term() == term && sender.equals(dispatcher.getLeader());
    if (!expected || update.sessionId() != sessionId || foreignServers.contains(sender)) {
      return;
    }
    term = update.term();
    appliedUpdateCount = update.complete() ? 1 : appliedUpdateCount + 1;
    directory.applyUpdate(update);
    boolean hasTokens = tokens.applyUpdate(update);
    hasDirectory |= hasTokens;
    if (!hasTokens
        || directory.getDigest() != update.directoryDigest()
        || (slice != null && !slice.hasKeptBuckets(update))) {
      // An earlier leader or a peer has changed the directory, tokens or slice since the hello.
      restartSession();
      return;
    }
    if (update.complete()) {
      acknowledgedUpdateCount = 0;
      hellos.clear();
      dispatcher.setLeader(sender);
      if (options.info().control() || healthMonitor != null) {
        // The hello has no health report, and its isMissingTables may be outdated.
        scheduleLazyStatus();
      }
    }
    if (slice != null && slice.applyUpdate(update)) {
      queuedReports.addAll(slice.collectReports());
      scheduleUrgentStatus();
    }
    if (!update.hasMoreParts()) {
      ready = true;
    }
    if (appliedUpdateCount - acknowledgedUpdateCount >= UPDATES_PER_ACKNOWLEDGEMENT) {
      scheduleLazyStatus();
    }
  }

  private void forwardToController(String sender, ControllerMessage message) {
    Controller target = controller;
    if (target != null) {
      controllerExecutor.execute(() -> target.receiveMessage(sender, message));
      if (message instanceof ControllerMessage.Hello hello
          && hello.info().data()
          && hellos.recordHello(sender)) {
        scheduleLazyStatus();
      }
    }
  }

  private void handleReset(String server, Network.ResetCause cause) {
    Controller target = controller;
    if (target != null) {
      controllerExecutor.execute(() -> target.handleReset(server, cause));
    }
    if (server.equals(dispatcher.getLeader())) {
      closeSession();
    }
    prober.startProbing(server, cause == Network.ResetCause.SILENT);
    linkMonitor.handleReset(server);
    scheduleReconnection(server);
  }

  /**
   * Keeps a session with each control server, so that an election causes no burst of handshakes.
   */
  private void scheduleReconnection(String server) {
    int slowdownFactor = directory.getSlowdownFactor();
    if (slowdownFactor > 1
        && options.controlServers().contains(server)
        && reconnectingServers.add(server)) {
      loop.schedule(
          loop.getRandom().nextLong(RECONNECT_SPREAD_NANOS * slowdownFactor),
          () -> {
            reconnectingServers.remove(server);
            peers.send(server, Network.Lane.CONTROL, new AgentMessage.KeepAlive());
          });
    }
  }

  private void closeSession() {
    if (dispatcher.getLeader() != null) {
      restartSession();
    }
  }

  private void restartSession() {
    dispatcher.setLeader(null);
    queuedReports = new ArrayList<>();
    sessionEndNanos = loop.getMonotonicNanos();
    sendHellos(++sessionId);
  }

  private void sendHellos(long helloSessionId) {
    if (helloSessionId == sessionId && dispatcher.getLeader() == null) {
      options.controlServers().forEach(this::sendHello);
      if (slice != null && loop.getMonotonicNanos() - sessionEndNanos >= EXTENSION_DELAY_NANOS) {
        slice.extendBacklogs();
      }
      // A new leader invites the registered servers, so they need not ask often.
      loop.schedule(
          HELLO_INTERVAL_NANOS * directory.getSlowdownFactor(), () -> sendHellos(helloSessionId));
    }
  }

  private void sendHello(String server) {
    controllers.send(
        server,
        Network.Lane.CONTROL,
        new ControllerMessage.Hello(
            options.info(),
            options.incarnation(),
            sessionId,
            term,
            directory.getDigest(),
            historyId,
            isMissingTables,
            slice == null ? ObservedState.NONE : slice.getObservedState(),
            tokens.getDigest(),
            slice == null ? Map.of() : slice.getDigests()));
  }

  private void scheduleUrgentStatus() {
    if (!urgentStatusScheduled) {
      urgentStatusScheduled = true;
      loop.execute(this::sendStatus);
    }
  }

  private void scheduleLazyStatus() {
    if (lazyStatusTimer == null) {
      lazyStatusTimer = loop.schedule(LAZY_STATUS_DELAY_NANOS, this::sendStatus);
    }
  }

  private void sendStatus() {
    urgentStatusScheduled = false;
    if (lazyStatusTimer != null) {
      lazyStatusTimer.cancel();
      lazyStatusTimer = null;
    }
    String leader = dispatcher.getLeader();
    if (leader != null) {
      controllers.send(
          leader,
          Network.Lane.CONTROL,
          new ControllerMessage.Status(
              sessionId,
              appliedUpdateCount,
              queuedReports,
              prober.getSuspects(),
              loadMonitor.getLoadPercent(),
              loadMonitor.getGatewayNanos(),
              hellos.listLeaderlessServers(),
              isMissingTables,
              healthMonitor == null ? null : healthMonitor.getReport()));
      acknowledgedUpdateCount = appliedUpdateCount;
      queuedReports = new ArrayList<>();
    }
  }
}

package dev.penstock.control.leader;

import dev.penstock.control.agent.UnansweredHellos;
import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.ObservedState;
import dev.penstock.control.protocol.TokenSet;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ChangeHistory;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.FeatureLevels;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.slice.Report;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a session with each agent, once its incarnation is registered through consensus. */
final class SessionManager {
  private static final Logger LOG = LoggerFactory.getLogger(SessionManager.class);
  private static final long MIN_TIED_TERM_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long NEWER_HELLO_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Session {
    final ControllerMessage.Hello hello;
    boolean registering;
    boolean admitted;
    int sentFeatureLevel;

    Session(ControllerMessage.Hello hello) {
      this.hello = hello;
    }
  }

  private final LeaderContext context;
  private final ServerHealth health;
  private final CostTable costs;
  private final FailureDetector detector;
  private final SlicePublisher slices;
  private final Consumer<Report> reportHandler;
  private final Map<String, Session> sessions = new HashMap<>();
  private final UnansweredHellos hellos;
  private final Set<String> foreignServers = new HashSet<>();

  /** The servers whose session has ended in this term. */
  private final Set<String> formerServers = new HashSet<>();

  /** When each server that has seen a newer state last said hello. */
  private final Map<String, Long> newerHelloNanosByServer = new HashMap<>();

  private final long startRevision;
  private final long startNanos;
  private boolean isTransferring;
  private boolean hasLoggedTokenPolicy;

  SessionManager(
      LeaderContext context,
      ServerHealth health,
      CostTable costs,
      FailureDetector detector,
      SlicePublisher slices,
      Consumer<Report> reportHandler) {
    this.context = context;
    this.health = health;
    this.costs = costs;
    this.detector = detector;
    this.slices = slices;
    this.reportHandler = reportHandler;
    this.startRevision = context.state.getHistory().getRevision();
    this.startNanos = context.getNowNanos();
    this.hellos = new UnansweredHellos(context.environment.loop(), context::getSlowdownFactor);
  }

  void handleHello(String server, ControllerMessage.Hello hello) {
    hellos.recordHello(server);
    Session session = sessions.get(server);
    boolean repeated =
        session != null
            && session.hello.incarnation() == hello.incarnation()
            && session.hello.sessionId() >= hello.sessionId();
    if (repeated && hello.minTerm() <= context.term) {
      // Until its registration and its first update, a server can answer with nothing else.
      detector.clearDeadline(server);
    }
    if (repeated || hello.minTerm() > context.term || !server.equals(hello.info().name())) {
      return;
    }
    if (hello.historyId() != null && !isOwnHistory(hello.historyId())) {
      if (foreignServers.add(server)) {
        LOG.error(
            "Refusing server={}: its logs belong to another control history, historyId={}",
            server,
            hello.historyId());
      }
      sendFeatureLevel(server);
      return;
    }
    if (hello.observed() != null && !includesState(hello.observed())) {
      // With a lower revision, it may be the server that has followed an older backup.
      if (hello.observed().revision() >= startRevision) {
        newerHelloNanosByServer.put(server, context.getNowNanos());
      }
      if (foreignServers.add(server)) {
        LOG.error(
            "Refusing server={}: it has seen a newer control state, with revision={}, than this one with revision={}."
                + " Failovers and restarts may wait while it runs. Restore the control servers' newest data directories",
            server,
            hello.observed().revision(),
            context.state.getHistory().getRevision());
      }
      return;
    }
    newerHelloNanosByServer.remove(server);
    if (hasNewerServer() && isRestartedPrimary(server, hello)) {
      return; // Its registration would raise the generations. It repeats the hello.
    }
    context.environment.addressListener().accept(hello.info());
    closeSession(server);
    sessions.put(server, new Session(hello));
    detector.handleHello(server, hello.incarnation());
    health.setMissingTables(server, hello.isMissingTables());
    admitServer(server);
  }

  /** Returns whether a running server shows that this state is an older backup. */
  boolean hasNewerServer() {
    newerHelloNanosByServer
        .values()
        .removeIf(nanos ->
            context.getNowNanos() - nanos
                > NEWER_HELLO_TIMEOUT_NANOS * context.getSlowdownFactor());
    return !newerHelloNanosByServer.isEmpty();
  }

  private boolean isRestartedPrimary(String server, ControllerMessage.Hello hello) {
    return !context.state.getAssignments().getIdsByPrimary(server).isEmpty()
        && context.state.getServer(server).incarnation() != hello.incarnation();
  }

  /** A state without servers has created no log, whatever its id. */
  private boolean isOwnHistory(long historyId) {
    return historyId == context.state.getHistoryId() && !context.state.getServers().isEmpty();
  }

  /** Returns false if the state is an older backup than {@code observed}, or descends from one. */
  private boolean includesState(ObservedState observed) {
    ChangeHistory history = context.state.getHistory();
    return (observed.revision() <= history.getOldestRevision()
            || history.getCommittedNanos(observed.revision()) == observed.committedNanos())
        && (observed.entryId() == null
            || context.state.getAppliedEntries().mayContain(observed.entryId()))
        && observed.generationsByLogId().entrySet().stream()
            .allMatch(entry -> {
              Assignment log = context.state.getAssignments().find(entry.getKey());
              return log == null || log.generation() >= entry.getValue();
            });
  }

  void handleStatus(String server, ControllerMessage.Status status) {
    Session session = sessions.get(server);
    if (session != null && session.admitted && session.hello.sessionId() == status.sessionId()) {
      slices.acknowledgeUpdates(server, status.appliedUpdateCount());
      detector.handleStatus(server, status.unreachablePeers());
      health.setLoadPercent(server, status.loadPercent());
      health.setReport(server, status.health());
      health.setMissingTables(server, status.isMissingTables());
      costs.recordGatewayCost(server, status.gatewayNanos());
      status.reports().forEach(reportHandler);
      if (!status.leaderlessServers().isEmpty()) {
        transferIfIsolated(server, status.leaderlessServers());
      }
    }
  }

  /**
   * Gives up the leadership if enough data servers for a log's majority reach only {@code
   * reporter}.
   */
  private void transferIfIsolated(String reporter, List<String> leaderlessServers) {
    long unreachableCount =
        leaderlessServers.stream()
            .filter(server -> !sessions.containsKey(server) && !hellos.hasRecentHello(server))
            .count();
    long reachableCount =
        sessions.values().stream().filter(session -> session.hello.info().data()).count();
    // The reporter may have lost others, so a new leader does not return the leadership at once.
    boolean mayImprove =
        unreachableCount > 0
            && (context.getNowNanos() - startNanos >= MIN_TIED_TERM_NANOS
                || leaderlessServers.stream()
                    .anyMatch(
                        server -> !sessions.containsKey(server) && formerServers.contains(server)));
    boolean blocksLogs = unreachableCount >= Math.min(reachableCount, Placer.REPLICA_COUNT / 2 + 1);
    if ((unreachableCount > reachableCount || (blocksLogs && mayImprove)) && !isTransferring) {
      LOG.warn(
          "Transferring the leadership, because server={} reaches data servers that this one does not: unreachableCount={}, reachableCount={}",
          reporter,
          unreachableCount,
          reachableCount);
      isTransferring = true;
      context.environment.consensus().transferLeadership(() -> isTransferring = false);
    }
  }

  /** Starts sending updates to a server that has said hello, or first registers it as up. */
  void admitServer(String server) {
    Session session = sessions.get(server);
    if (session == null) {
      return;
    }
    ControllerMessage.Hello hello = session.hello;
    ServerRecord record = context.state.findServer(server);
    Command restoreCommand = createColdRestoreCommand();
    if (!FeatureLevels.mayRegister(context.state, hello.info().release())) {
      closeSession(server);
      sendFeatureLevel(server);
    } else if (needsTokenPolicy()) {
      if (!hasLoggedTokenPolicy) {
        hasLoggedTokenPolicy = true;
        LOG.error(
            "Admitting no server: the cold backup has tokens that may have been revoked since. Restart the control servers with --restored-tokens revoke, or with --restored-tokens keep to make them all valid");
      }
    } else if (restoreCommand != null) {
      // No server may compute an output, read a source or accept a token as of the backup.
      if (!session.registering) {
        proposeAndAdmit(server, session, restoreCommand);
      }
    } else if (record != null && record.up() && record.incarnation() == hello.incarnation()) {
      if (session.sentFeatureLevel != context.state.getFeatureLevel()) {
        session.sentFeatureLevel = context.state.getFeatureLevel();
        sendFeatureLevel(server);
      }
      if (!session.admitted) {
        session.admitted = true;
        slices.openStream(server, hello);
        health.setConnected(server, true);
      }
    } else if (!session.registering) {
      LOG.info("Registering server={}, incarnation={}", server, hello.incarnation());
      // An incarnation is random, and an odd id is not 0.
      long historyId = hello.incarnation() | 1;
      proposeAndAdmit(
          server,
          session,
          new Command.RegisterServer(hello.info(), hello.incarnation(), historyId, true));
    }
  }

  /** Returns whether a cold restore waits for the operator's choice about the backup's tokens. */
  private boolean needsTokenPolicy() {
    ColdBackup backup = context.environment.coldBackup();
    return backup != null
        && backup.tokenPolicy() == null
        && context.environment.isColdRestorePending(context.state)
        && !backup.listUnconfirmedNames(context.state.getAccess().getTokens()).isEmpty();
  }

  /** Returns the next command that a cold restore requires, or null. */
  private @Nullable Command createColdRestoreCommand() {
    ColdBackup backup = context.environment.coldBackup();
    if (backup == null) {
      return null;
    }
    boolean isPending = context.environment.isColdRestorePending(context.state);
    TokenSet tokens = context.state.getAccess().getTokens();
    // After the restore, a replaced secret beside the file's belongs to an unfinished rotation.
    Token owner = tokens.findToken(backup.adminSecretHash());
    if (backup.hasReplacedSecret(tokens)
        && (owner == null || (isPending && owner.equals(Token.BOOTSTRAP)))) {
      return createRestoreAction(
          new AdminCommand.SetAdminSecrets(List.of(backup.adminSecretHash())));
    }
    if (!isPending) {
      return null;
    }
    List<String> unconfirmedNames = backup.listUnconfirmedNames(tokens);
    return unconfirmedNames.isEmpty()
        ? new Command.RecordColdRestore(
            new RestoreGap(backup.timeNanos(), context.getEpochNanos(), backup.clusterId()),
            context.generateId())
        : createRestoreAction(new AdminCommand.RevokeTokens(unconfirmedNames));
  }

  private Command createRestoreAction(AdminCommand action) {
    return new Command.Administer(
        context.generateId(), "--restored-from", context.getEpochNanos(), action, true);
  }

  private void proposeAndAdmit(String server, Session session, Command command) {
    session.registering = true;
    context.propose(
        command,
        () -> {
          session.registering = false;
          admitServer(server);
        });
  }

  private void sendFeatureLevel(String server) {
    context.environment.sendMessage(
        server,
        new AgentMessage.FeatureLevel(
            context.state.getFeatureLevel(), context.state.getHistoryId()));
  }

  void closeSession(String server) {
    if (sessions.remove(server) != null) {
      formerServers.add(server);
      slices.closeStream(server);
      detector.handleSessionEnd(server);
      health.setConnected(server, false);
    }
  }
}

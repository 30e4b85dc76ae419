package dev.penstock.control.leader;

import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.runtime.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides that a server has failed. A refused connection proves it. Silence, which the leader's own
 * session or a peer's report indicates, does only after a message stays unanswered and the leader
 * has confirmed that it is not the isolated one.
 */
final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

  /** Added to the network's heartbeat timeout. */
  private static final long SILENT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** For a new or resumed leader, and after a closed connection. */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

  /** Added to the grace period unless a peer suspects the server too. */
  private static final long GRACE_PER_SERVER_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long PAUSE_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long INVITATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final ServerHealth health;
  private final FailoverLimiter limiter;
  private final BrokenLinks links;
  private final OutlierDetector outliers;
  private final Consumer<String> sessionCloser;

  /** For each server that owes an answer, when it counts as silent. */
  private final Map<String, Long> deadlinesNanos = new TreeMap<>();

  /** When each server that a peer suspects was last probed. */
  private final Map<String, Long> probeNanosByServer = new HashMap<>();

  private long lastCheckNanos;
  private long lastInvitationNanos;
  private long graceStartNanos;
  private boolean confirming;
  private boolean expiryCheckScheduled;

  FailureDetector(LeaderContext context, ServerHealth health, Consumer<String> sessionCloser) {
    this.context = context;
    this.health = health;
    this.limiter = new FailoverLimiter(context);
    this.links = new BrokenLinks(context, health, limiter);
    this.outliers = new OutlierDetector(context, health, links);
    this.sessionCloser = sessionCloser;
  }

  void start() {
    lastCheckNanos = context.getNowNanos();
    graceStartNanos = lastCheckNanos;
    inviteDisconnectedServers();
  }

  void handleHello(String server, long incarnation) {
    deadlinesNanos.remove(server);
    ServerRecord record = context.state.findServer(server);
    if (record != null && record.incarnation() != incarnation) {
      health.markRestarted(server);
    }
  }

  void clearDeadline(String server) {
    deadlinesNanos.remove(server);
  }

  /** Takes note of a status, which proves that {@code reporter} is running. */
  void handleStatus(String reporter, List<String> unreachablePeers) {
    deadlinesNanos.remove(reporter);
    links.recordSuspicions(reporter, unreachablePeers);
    unreachablePeers.forEach(this::probeServer);
  }

  void handleSessionEnd(String server) {
    links.recordSuspicions(server, List.of());
  }

  void handleReset(String server, Network.ResetCause cause) {
    if (health.isDown(server)) {
      return;
    }
    if (cause == Network.ResetCause.REFUSED) {
      failServer(server, "its connection was refused");
      return;
    }
    long timeoutNanos =
        cause == Network.ResetCause.SILENT ? SILENT_TIMEOUT_NANOS : getReconnectTimeoutNanos();
    deadlinesNanos.putIfAbsent(server, context.getNowNanos() + timeoutNanos);
    scheduleExpiryCheck();
    inviteServer(server);
  }

  void checkTimeouts() {
    long nowNanos = context.getNowNanos();
    if (nowNanos - lastCheckNanos > PAUSE_THRESHOLD_NANOS) {
      graceStartNanos = nowNanos;
    }
    lastCheckNanos = nowNanos;
    if (nowNanos - lastInvitationNanos >= INVITATION_INTERVAL_NANOS * context.getSlowdownFactor()) {
      inviteDisconnectedServers();
    }
    Set<String> suspects = links.findSuspects();
    probeNanosByServer.keySet().retainAll(suspects);
    suspects.forEach(this::probeServer);
    if (nowNanos - graceStartNanos >= getFullGraceNanos()) {
      outliers.updateSlowServers();
    }
    failExpiredServers();
  }

  /** Checks at the moment when an answer is due, instead of at the next periodic check. */
  private void scheduleExpiryCheck() {
    if (!expiryCheckScheduled) {
      expiryCheckScheduled = true;
      context.schedule(
          SILENT_TIMEOUT_NANOS,
          () -> {
            expiryCheckScheduled = false;
            failExpiredServers();
          });
    }
  }

  private void failExpiredServers() {
    if (!confirming && !findExpiredServers().isEmpty()) {
      confirming = true;
      context.confirmLeadership(leads -> {
        confirming = false;
        if (leads) {
          findExpiredServers().forEach(this::failSilentServer);
        }
      });
    }
  }

  /** Asks a server that a peer suspects for a status. One without a session has been invited. */
  private void probeServer(String server) {
    long nowNanos = context.getNowNanos();
    Long probeNanos = probeNanosByServer.get(server);
    if (health.isDown(server)
        || (probeNanos != null && nowNanos - probeNanos < PROBE_INTERVAL_NANOS)) {
      return;
    }
    probeNanosByServer.put(server, nowNanos);
    scheduleExpiryCheck();
    if (health.isConnected(server)) {
      context.environment.sendMessage(server, new AgentMessage.Probe());
      deadlinesNanos.putIfAbsent(server, nowNanos + SILENT_TIMEOUT_NANOS);
    } else {
      deadlinesNanos.computeIfPresent(
          server,
          (_, deadlineNanos) ->
              nowNanos + Math.min(deadlineNanos - nowNanos, SILENT_TIMEOUT_NANOS));
    }
  }

  private List<String> findExpiredServers() {
    long nowNanos = context.getNowNanos();
    long elapsedGraceNanos = nowNanos - graceStartNanos;
    if (elapsedGraceNanos < GRACE_NANOS || nowNanos - lastCheckNanos > PAUSE_THRESHOLD_NANOS) {
      return List.of();
    }
    boolean isMassFailure =
        2 * deadlinesNanos.size() > context.state.getServers().size()
            || limiter.isExceeded(deadlinesNanos.keySet());
    long delayNanos = isMassFailure ? FailoverLimiter.DELAY_NANOS : 0;
    boolean isInGracePeriod = elapsedGraceNanos < getFullGraceNanos();
    return deadlinesNanos.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue() >= delayNanos)
        .map(Map.Entry::getKey)
        .filter(server -> !isInGracePeriod || probeNanosByServer.containsKey(server))
        .toList();
  }

  private long getFullGraceNanos() {
    return GRACE_NANOS + GRACE_PER_SERVER_NANOS * context.state.getServers().size();
  }

  /** In a large cluster, a server may have to wait for many other handshakes. */
  private long getReconnectTimeoutNanos() {
    return context.getSlowdownFactor() == 1 ? GRACE_NANOS : getFullGraceNanos();
  }

  private void failSilentServer(String server) {
    limiter.recordFailover(server);
    if (health.isConnected(server)) {
      sessionCloser.accept(server);
      inviteServer(server);
    }
    failServer(server, "it is silent");
  }

  private void failServer(String server, String reason) {
    deadlinesNanos.remove(server);
    if (!health.isDown(server)) {
      LOG.warn("Server {} is down: {}", server, reason);
      health.markFailed(server);
    }
  }

  private void inviteDisconnectedServers() {
    lastInvitationNanos = context.getNowNanos();
    for (ServerRecord server : context.state.getServers()) {
      String name = server.getName();
      if (!health.isConnected(name)) {
        inviteServer(name);
        if (!health.isDown(name)) {
          deadlinesNanos.putIfAbsent(name, lastInvitationNanos + getReconnectTimeoutNanos());
        }
      }
    }
  }

  private void inviteServer(String server) {
    context.environment.sendMessage(server, new AgentMessage.Invitation(context.term));
  }
}

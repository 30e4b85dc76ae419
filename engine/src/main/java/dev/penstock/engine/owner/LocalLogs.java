package dev.penstock.engine.owner;
import java.util.function.LongConsumer;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.graph.NodeIds;
import dev.penstock.log.LogService;
import dev.penstock.log.LogStatus;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The logs that have a replica on this server: a standby for each, and services for primaries. */
public final class LocalLogs implements LogService.Listener {
  /** Observes the logs whose primary is this server. */
  public interface Listener {
    void onServing(ServingLog log);

    void onDeposed(ServingLog log);

    void onStatus(LogStatus status);
  }

  private final EventLoop loop;
  private final String localName;
  private final Network.Endpoint<LogResponse> responses;
  private final Listener listener;
  private final LargeEntryPacer pacer;
  private final StateBudget stateBudget;
  private final StoreWorker storeWorker;

  private final Map<Long, SliceItem.Log> items = new HashMap<>();
  private final Map<Long, Standby> standbys = new HashMap<>();
  private final Map<Long, ServingLog> servingLogs = new HashMap<>();
  private final Set<Long> abandonedLogIds = new HashSet<>();
  private final Map<Long, LogStatus> latestStatuses = new HashMap<>();

  /**
   * For each log that is about to serve here, the servers whose requests it has dropped. They are
   * told when to repeat them, so they neither poll nor back off. Local links resend by themselves.
   */
  private final Map<Long, Set<String>> waitingServers = new HashMap<>();

  private LongConsumer changeListener = _ -> {};

public LocalLogs(
      EventLoop loop,
      String localName,
      Network.Endpoint<LogResponse> responses,
      Listener listener,
      long maxStateBytes,
      StoreWorker storeWorker) {

    this.storeWorker = storeWorker;
    this.loop = loop;
    stateBudget = new StateBudget(maxStateBytes);
    this.localName = localName;
    this.responses = responses;
    this.listener = listener;
    pacer = new LargeEntryPacer(loop);
  }

  /** {@code newListener} gets the id of each log that has committed entries or was removed. */
public void setChangeListener(LongConsumer newListener) { changeListener = newListener; }

public void putItem(SliceItem.Log item) {
    items.put(item.assignment().logId(), item);
    Standby standby = standbys.get(item.assignment().logId());
    if (standby != null) {
      configureStandby(standby, item);
    }
    ServingLog serving = servingLogs.get(item.assignment().logId());
    if (serving != null) {
      serving.setItem(item);
    } else if (!isAssignedPrimary(item.assignment().logId())) {
      releaseWaitingServers(item.assignment().logId());
    }
  }

  public void removeLog(long logId) {
    stopServing(logId);
    items.remove(logId);
    latestStatuses.remove(logId);
    abandonedLogIds.remove(logId);
    releaseWaitingServers(logId);
    Standby standby = standbys.remove(logId);
    if (standby != null) {
      standby.close();
    } changeListener.accept(logId);
  }

  /** Notes that the log's junction is removed, and will process no further record. */
  public void abandonState(long logId) {
    abandonedLogIds.add(logId);
    Standby standby = standbys.get(logId);
    if (standby != null) {
      standby.abandonStore();
    }
  }

  /** Returns whether the slice names this server as the log's primary. */
  public boolean isAssignedPrimary(long logId) {
    SliceItem.Log item = items.get(logId);
    return item != null && item.assignment().primary().equals(localName);
  }

  public @Nullable ServingLog findServing(long logId) {
    return servingLogs.get(logId);
  }

  /**
   * Reads as {@link Inspector#readReplica} describes. Returns false if the log has no replica here.
   */
  public boolean readReplica(
      long logId, long offset, int maxBytes, Consumer<Inspector.EntryPage> callback) {
    Standby standby = standbys.get(logId);
    if (standby != null) {
      ServingLog.readEntries(
          standby.getLog(),
          Mark.START,
          standby.getLog().getCommitOffset(),
          offset,
          maxBytes,
          callback);
    }
    return standby != null;
  }

  public Collection<ServingLog> getServingLogs() {
    return servingLogs.values();
  }

  public long getMaxStateBytes() {
    return stateBudget.getMaxBytes();
  }


  /** Returns the item of a log that has a state on this server. */
public SliceItem.@Nullable Log findReplicaItem(long logId) { return standbys.containsKey(logId) ? items.get(logId) : null; }

/** Returns the state of a log for which {@link #findReplicaItem} has an item. */
public LogState getReplicaState(long logId) { return Objects.requireNonNull(standbys.get(logId)).getState(); }

public void handleRequest(String server, LogRequest request) {
    ServingLog serving = servingLogs.get(request.logId());
    if (serving != null) {
      serving.handleRequest(server, request);
    } else if (!(request instanceof LogRequest.Unsubscribe)) {
      deferOrRefuseRequests(server, request.logId());
    }
  }

  private void deferOrRefuseRequests(String server, long logId) {
    if (!isAssignedPrimary(logId)) {
      refuseRequests(server, logId);
    } else if (!server.equals(localName)) {
      waitingServers.computeIfAbsent(logId, _ -> new LinkedHashSet<>()).add(server);
    }
  }

  private void refuseRequests(String server, long logId) {
    responses.send(server, Network.Lane.LIVE, new LogResponse.NotServing(logId));
  }

  /** The refusal makes each waiting server send all its requests again. */
  private void releaseWaitingServers(long logId) {
    Set<String> servers = waitingServers.remove(logId);
    if (servers != null) {
      servers.forEach(server -> refuseRequests(server, logId));
    }
  }

  public void onPeerReset(String server) {
    servingLogs.values().forEach(serving -> serving.removeServer(server));
  }

  @Override
  public void onServing(ReplicatedLog log) {
    long logId = log.getLogId();
    if (!items.containsKey(logId)) {
      return;
    }
    stopServing(logId);
    Standby standby = getStandby(log);
    standby.takeState(state -> {
      SliceItem.Log item = Objects.requireNonNull(items.get(logId));
      ServingLog serving =
          new ServingLog(loop, localName, responses, item, log, state, pacer, standby);
      servingLogs.put(logId, serving);
      changeListener.accept(logId); listener.onServing(serving);
      releaseWaitingServers(logId);
    });
  }

  @Override
  public void onDeposed(ReplicatedLog log) {
    stopServing(log.getLogId());
  }

  @Override
  public void onCommit(ReplicatedLog log) {
    ServingLog serving = servingLogs.get(log.getLogId());
    if (serving != null) {
      serving.onCommit();
    } else if (items.containsKey(log.getLogId())) {
      getStandby(log).onCommit();
    } changeListener.accept(log.getLogId());
  }

  @Override
  public void onStatus(LogStatus status) {
    latestStatuses.put(status.logId(), status);
    listener.onStatus(addShortage(status));
  }

  /** Returns {@code status} with {@link LogStatus#lacksMemory} set. */
  public LogStatus addShortage(LogStatus status) {
    Standby standby = standbys.get(status.logId());
    return standby == null || standby.getTakeoverShortage() == null
        ? status
        : status.withMemoryShortage();
  }

  /** Adds an error for each junction that has no task here because its state does not fit. */
  public void collectStatuses(@Nullable String nodeId, List<Inspector.TaskStatus> statuses) {
    standbys.forEach((logId, standby) -> {
      SliceItem.Log item = Objects.requireNonNull(items.get(logId));
      if (standby.getTakeoverShortage() != null
          && (nodeId == null || nodeId.equals(item.nodeId()))) {
        statuses.add(
            new Inspector.TaskStatus(
                logId,
                item.nodeId(),
                item.assignment().generation(),
                0,
                0,
                0,
                0,
                List.of(),
                standby.getTakeoverShortage()));
      }
    });
  }

  private void stopServing(long logId) {
    ServingLog serving = servingLogs.remove(logId);
    if (serving != null) {
      listener.onDeposed(serving);
      serving.close();
    }
    Standby standby = standbys.get(logId);
    if (standby != null) {
      standby.resume(serving == null ? null : serving.getWriter());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A replica that is created again is a new object.
  private Standby getStandby(ReplicatedLog log) {
    Standby standby = standbys.get(log.getLogId());
    if (standby == null || standby.getLog() != log) {
      if (standby != null) {
        standby.close();
      }
      standby = new Standby(loop, log, stateBudget, storeWorker);
      standby.setShortageListener(
          () -> Optional.ofNullable(latestStatuses.get(log.getLogId())).ifPresent(this::onStatus));
      standbys.put(log.getLogId(), standby);
      configureStandby(standby, Objects.requireNonNull(items.get(log.getLogId())));
    }
    return standby;
  }

  private void configureStandby(Standby standby, SliceItem.Log item) {
    if (item.kind() == SliceItem.LogKind.NODE) {
      standby.setPipeline(NodeIds.getPipeline(item.nodeId()));
    }
    if (abandonedLogIds.contains(item.assignment().logId())) {
      standby.abandonStore();
    }
  }
}

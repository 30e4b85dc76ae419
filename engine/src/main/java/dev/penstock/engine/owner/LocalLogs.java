package dev.penstock.engine.owner;

import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.log.LogService;
import dev.penstock.log.LogStatus;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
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
  private final Map<Long, SliceItem.Log> items = new HashMap<>();
  private final Map<Long, Standby> standbys = new HashMap<>();
  private final Map<Long, ServingLog> servingLogs = new HashMap<>();

  public LocalLogs(
      EventLoop loop,
      String localName,
      Network.Endpoint<LogResponse> responses,
      Listener listener,
      long maxStateBytes) {
    this.loop = loop;
    stateBudget = new StateBudget(maxStateBytes);
    this.localName = localName;
    this.responses = responses;
    this.listener = listener;
    pacer = new LargeEntryPacer(loop);
  }

  public void putItem(SliceItem.Log item) {
    items.put(item.assignment().logId(), item);
    ServingLog serving = servingLogs.get(item.assignment().logId());
    if (serving != null) {
      serving.setItem(item);
    }
  }

  public void removeLog(long logId) {
    stopServing(logId);
    items.remove(logId);
    Standby standby = standbys.remove(logId);
    if (standby != null) {
      standby.close();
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

  public Collection<ServingLog> getServingLogs() {
    return servingLogs.values();
  }

  public void handleRequest(String server, LogRequest request) {
    ServingLog serving = servingLogs.get(request.logId());
    if (serving != null) {
      serving.handleRequest(server, request);
    } else if (!(request instanceof LogRequest.Unsubscribe)) {
      responses.send(server, Network.Lane.LIVE, new LogResponse.NotServing(request.logId()));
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
          new ServingLog(
              loop, localName, responses, item, log, state, pacer, standby::findStateLimit);
      servingLogs.put(logId, serving);
      listener.onServing(serving);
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
      getStandby(log).replayEntries();
    }
  }

  @Override
  public void onStatus(LogStatus status) {
    listener.onStatus(status);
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
      standby = new Standby(loop, log, stateBudget);
      standbys.put(log.getLogId(), standby);
    }
    return standby;
  }
}

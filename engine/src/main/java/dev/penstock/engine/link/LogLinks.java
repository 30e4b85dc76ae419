package dev.penstock.engine.link;

import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.protocol.Release;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The links from this server to the logs that its tasks use. */
public final class LogLinks {
  /** The interval of a fast cursor's advances, which bounds the duplicates after a failover. */
  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each advance costs a log entry, so a slow cursor is sent only once in this many flushes. */
  private static final int SLOW_CURSOR_FLUSH_COUNT = 5;

  final HeldRowBudget heldRows;
  private final EventLoop loop;
  private final Network.Endpoint<LogRequest> requests;
  private final Map<Long, LogLink> links = new HashMap<>();
  private List<RemoteCursor> queuedCursors = new ArrayList<>();
  private long flushCount;
  private long nextId;
  private int featureLevel = Release.CURRENT.minFeatureLevel();

  public LogLinks(EventLoop loop, Network.Endpoint<LogRequest> requests) {
    this.loop = loop;
    this.requests = requests;
    heldRows = new HeldRowBudget(loop.getShard());
    // A random start keeps an answer to an earlier incarnation from matching a new request.
    nextId = loop.getRandom().nextLong() >>> 24;
  }

  /** Returns the link to a log. It stays valid while a participant has joined it. */
  public LogLink getLink(long logId) {
    return links.computeIfAbsent(logId, _ -> new LogLink(this, logId));
  }

  /** Sets where a log is served; null if the slice no longer says. */
  public void setPrimary(long logId, @Nullable String primary) {
    LogLink link = getLink(logId);
    link.setPrimary(primary);
    removeIfUnused(link);
  }

  /** Retries at once the requests for a log that has started to serve on this server. */
  public void onLocalLogServing(long logId) {
    LogLink link = links.get(logId);
    if (link != null) {
      link.resendAll();
    }
  }

  public void onResponse(String server, LogResponse response) {
    LogLink link = links.get(response.logId());
    if (link != null) {
      link.onResponse(server, response);
    }
  }

  public void onPeerReset(String server) {
    links.values().forEach(link -> link.onPeerReset(server));
  }

  /** Returns the cluster's feature level, which decides what may be sent and stored. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  public void setFeatureLevel(int level) {
    featureLevel = level;
  }

  public EventLoop getLoop() {
    return loop;
  }

  long allocateId() {
    return nextId++;
  }

  void send(String server, LogRequest request) {
    requests.send(server, Network.Lane.LIVE, request);
  }

  void removeIfUnused(LogLink link) {
    if (link.isUnused()) {
      links.remove(link.getLogId(), link);
    }
  }

  /** Queues a cursor's progress for a periodic flush. */
  void queueAdvance(RemoteCursor cursor) {
    if (queuedCursors.isEmpty()) {
      loop.schedule(FLUSH_INTERVAL_NANOS, this::flushAdvances);
    }
    queuedCursors.add(cursor);
  }

  private void flushAdvances() {
    flushCount++;
    List<RemoteCursor> cursors = queuedCursors;
    queuedCursors = new ArrayList<>();
    Map<LogLink, List<LogRequest.Advance>> advances = new LinkedHashMap<>();
    for (RemoteCursor cursor : cursors) {
      // The logs are due in turn, so that their entries do not come in one burst.
      long phase = Long.hashCode(cursor.getLink().getLogId()) + flushCount;
      LogRequest.Advance advance = cursor.takeAdvance(phase % SLOW_CURSOR_FLUSH_COUNT == 0);
      if (advance == null) {
        queueAdvance(cursor);
      } else {
        advances.computeIfAbsent(cursor.getLink(), _ -> new ArrayList<>()).add(advance);
      }
    }
    advances.forEach(
        (link, list) -> link.send(new LogRequest.AdvanceCursors(link.getLogId(), list)));
  }
}

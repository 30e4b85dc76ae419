package dev.penstock.engine.link;

import dev.penstock.core.Backoff;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This server's conversation with one log's primary. After a failover or a lost session, it has
 * every participant send its outstanding request again.
 */
public final class LogLink {
  private static final Backoff BACKOFF = Backoff.ofMillis(1, 40);

  /** One user of the link. */
  public interface Participant {
    /** Sends again whatever the primary may have forgotten. */
    void resend();

    /** Handles a response for the key under which this participant has joined. */
    void onResponse(LogResponse response);
  }

  private final LogLinks links;
  private final long logId;
  private final Map<Object, List<Participant>> participants = new LinkedHashMap<>();

  private @Nullable String primary;
  private EventLoop.@Nullable Timer retryTimer;
  private long retryNanos = BACKOFF.minNanos();
  private long maxBacklogBytes;

  LogLink(LogLinks links, long logId) {
    this.links = links;
    this.logId = logId;
  }

  public long getLogId() {
    return logId;
  }

  public @Nullable String findPrimary() {
    return primary;
  }

  /** Returns an id for a subscription or request that no other on this server has. */
  public long allocateId() {
    return links.allocateId();
  }

  /** Routes the responses for a cursor key, subscription id or request id to a participant. */
  public void join(Object key, Participant participant) {
    participants.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(participant);
  }

  public void leave(Object key, Participant participant) {
    List<Participant> joined = participants.get(key);
    if (joined != null && joined.remove(participant) && joined.isEmpty()) {
      participants.remove(key);
      links.removeIfUnused(this);
    }
  }

  public void send(LogRequest request) {
    if (primary != null) {
      links.send(primary, request);
    }
  }

  LogLinks getLinks() {
    return links;
  }

  /** Returns the log's {@code maxBacklog} as of the last entries that it has sent, or 0. */
  long getMaxBacklogBytes() {
    return maxBacklogBytes;
  }

  void setPrimary(@Nullable String newPrimary) {
    primary = newPrimary;
    retryNanos = BACKOFF.minNanos();
    resendAll();
  }

  boolean isUnused() {
    return primary == null && participants.isEmpty();
  }

  void onPeerReset(String server) {
    if (server.equals(primary)) {
      scheduleRetry();
    }
  }

  void onResponse(String server, LogResponse response) {
    switch (response) {
      case LogResponse.NotServing _ -> onPeerReset(server);
      case LogResponse.Entries entries -> {
        maxBacklogBytes = entries.maxBacklogBytes();
        dispatch(entries.subscriptionId(), response);
      }
      case LogResponse.CursorStatus status -> dispatch(status.key(), response);
      case LogResponse.CursorPosition position -> dispatch(position.key(), response);
      case LogResponse.AdvanceRequested requested -> dispatch(requested.key(), response);
      case LogResponse.RowsGranted granted -> dispatch(granted.sessionId(), response);
      case LogResponse.LeasesRenewed renewed -> dispatch(renewed.requestId(), response);
      case LogResponse.Head head -> dispatch(head.requestId(), response);
      case LogResponse.Outages outages -> dispatch(outages.requestId(), response);
      case LogResponse.Availability period -> dispatch(period.requestId(), response);
      case LogResponse.IngestTime time -> dispatch(time.requestId(), response);
      case LogResponse.LettersAppended appended -> dispatch(appended.requestId(), response);
    }
  }

  void resendAll() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
    if (primary != null) {
      participants.values().stream().flatMap(List::stream).toList().forEach(Participant::resend);
    }
  }

  private void dispatch(Object key, LogResponse response) {
    retryNanos = BACKOFF.minNanos();
    for (Participant participant : List.copyOf(participants.getOrDefault(key, List.of()))) {
      participant.onResponse(response);
    }
  }

  private void scheduleRetry() {
    if (retryTimer == null) {
      retryTimer = links.getLoop().schedule(retryNanos, this::resendAll);
      retryNanos = BACKOFF.getNextDelayNanos(retryNanos);
    }
  }
}

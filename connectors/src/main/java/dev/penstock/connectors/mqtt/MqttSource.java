package dev.penstock.connectors.mqtt;

import com.hivemq.client.mqtt.exceptions.ConnectionFailedException;
import dev.penstock.connectors.ExternalChecker;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.session.ExternalSource;
import dev.penstock.connectors.session.MessageFilter;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import javax.net.ssl.SSLHandshakeException;

/** {@code source: {type: mqtt, address: host:port, topics: [...], identity: [...]}}. */
public record MqttSource(
    MqttSettings broker, List<String> topics, List<String> identity, String clientId)
    implements ExternalSource {
  private static final String CHECK_CLIENT_ID = "penstockcheck";
  private static final String UNUSED_FILTER = "penstock/unused";

  /** Redeliveries have ended after this many polls without one, which take at least 2 s. */
  private static final int IDLE_POLL_COUNT = 10;

  /**
   * Mosquitto 2.0.11 sends a backlog beyond the Receive Maximum, upon which the library
   * disconnects. Reading it slowly gives the broker time to read the PUBACKs first.
   */
  private static final int NEW_MESSAGES_PER_MILLISECOND = 16;

  public static MqttSource read(PropertyReader source, String nodeId) {
    return new MqttSource(
        MqttSettings.read(source),
        source.readList("topics", MqttSettings::checkFilter),
        source.readList("identity", Function.identity()),
        source.readName("clientId", "penstock." + nodeId));
  }

  @Override
  public void validateSchema(PropertyReader source, Schema schema) {
    for (String topic : topics) {
      String placeholder = new TopicPattern(topic, schema).findInvalidPlaceholder();
      if (placeholder != null) {
        source.addProblem(
            "topics",
            "'%s' in '%s' must be a whole level and name a field of the schema"
                .formatted(placeholder, topic));
      }
    }
    for (String name : identity) {
      int index = schema.indexOf(name);
      if (index < 0 || schema.getField(index).optional()) {
        source.addProblem("identity", "'%s' is not a required field of the schema".formatted(name));
      }
    }
  }

  @Override
  public Map<String, String> findLocationFields(String location, Schema schema) {
    return TopicPattern.findFields(
        topics.stream().map(topic -> new TopicPattern(topic, schema)).toList(), location);
  }

  @Override
  public String getSubscription() {
    return clientId;
  }

  /**
   * Connects under another client id, since the source's own would disconnect a running source. A
   * broker may bind the credentials to one id, so a refusal is confirmed under the source's own.
   */
  @Override
  public List<Problem> checkAccess(String password) throws Exception {
    return checkClientId(CHECK_CLIENT_ID, password).isEmpty()
        ? List.of()
        : checkClientId(clientId, password);
  }

  @Override
  public SessionThread.Body createReader(SourceConnection.Context context) {
    return new MqttReader(this, context);
  }

  /** A broker resends in the original order, so the appended messages precede all others. */
  @Override
  public void acknowledgeAppended(SourceConnection.FinalState state, SessionThread.Session session)
      throws Exception {
    if (state.messageHashes().length == 0) {
      return;
    }
    MessageFilter filter = new MessageFilter(state.messageHashes(), hashSession());
    AtomicLong acknowledgedCount = new AtomicLong();
    AtomicLong newCount = new AtomicLong();
    CompletableFuture<Boolean> startsWithNewMessage = new CompletableFuture<>();
    try (MqttLink link = MqttLink.create(broker, clientId, session.getPassword())) {
      boolean isSessionPresent =
          session.waitFor(
              link.connect(message -> {
                if (isDropCounter(message)) {
                  return;
                }
                if (filter.isAppended(
                    message.topic().toString(), message.payload(), message.header())) {
                  message.acknowledger().run();
                  acknowledgedCount.incrementAndGet();
                } else if (acknowledgedCount.get() == 0) {
                  startsWithNewMessage.complete(true);
                } else if (newCount.incrementAndGet() % NEW_MESSAGES_PER_MILLISECOND == 0) {
                  LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                }
              }));
      if (!isSessionPresent) {
        // A later source must also find the session missing.
        session.waitFor(link.tryEndSession());
        return;
      }
      for (int idleCount = 0; idleCount < IDLE_POLL_COUNT; ) {
        long previousCount = acknowledgedCount.get();
        // The answer to a request shows that the broker has read the earlier PUBACKs.
        var answer = link.failOnDisconnection(link.unsubscribe(UNUSED_FILTER));
        session.waitFor(CompletableFuture.anyOf(answer, startsWithNewMessage));
        if (startsWithNewMessage.isDone()) {
          return;
        }
        Thread.sleep(SessionThread.POLL_MILLIS);
        session.checkCurrent();
        idleCount = acknowledgedCount.get() == previousCount ? idleCount + 1 : 0;
      }
    }
  }

  /** Returns the id under which the hashes of this session's messages are stored. */
  long hashSession() {
    byte[] name = (broker.formatUrl() + "\n" + clientId).getBytes(StandardCharsets.UTF_8);
    return UUID.nameUUIDFromBytes(name).getMostSignificantBits() >>> 1;
  }

  /** Returns whether {@code topics} ask for the broker's statistics, which are then records. */
  boolean readsStatistics() {
    return topics.stream().anyMatch(topic -> topic.startsWith("$SYS/"));
  }

  boolean isDropCounter(MqttLink.Received message) {
    return message.topic().toString().equals(DropMonitor.TOPIC) && !readsStatistics();
  }

  /**
   * A broker may replace {@code checkedId} with the username, and the source may start before a
   * slow check ends. So this never uses a clean start, and acknowledges no message.
   */
  private List<Problem> checkClientId(String checkedId, String password) throws Exception {
    long timeoutMillis = ExternalChecker.MAX_DURATION.toMillis();
    try (MqttLink link = MqttLink.create(broker, checkedId, password)) {
      try {
        if (!link.connect(_ -> {}).get(timeoutMillis, TimeUnit.MILLISECONDS)) {
          link.tryEndSession().get(timeoutMillis, TimeUnit.MILLISECONDS);
        }
        return List.of();
      } catch (ExecutionException e) {
        if (link.isAccessDenied(e.getCause())
            || (e.getCause() instanceof ConnectionFailedException failed
                && failed.getCause() instanceof SSLHandshakeException)) {
          return List.of(new Problem("source", SessionThread.describeFailure(e, password)));
        }
        throw e;
      }
    }
  }
}

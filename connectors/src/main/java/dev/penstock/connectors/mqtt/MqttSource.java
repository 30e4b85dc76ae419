package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.ExternalChecker;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.session.ExternalSource;
import dev.penstock.connectors.session.MessageFilter;
import dev.penstock.connectors.session.PacketHeader;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * {@code source: {type: mqtt, address: host:port, topics: [...], identity: [...]}}.
 *
 * @param dropsRedeliveries whether a message with all the marks of a redelivery is taken as one
 * @param resubscribes whether a resumed session may have lost a filter
 */
public record MqttSource(
    MqttSettings broker,
    List<String> topics,
    List<String> identity,
    String clientId,
    boolean dropsRedeliveries,
    boolean resubscribes)
    implements ExternalSource {
  private static final String CHECK_CLIENT_ID = "penstockcheck";

  /** Redeliveries have ended after this many polls without one, which take at least 2 s. */
  static final int IDLE_POLL_COUNT = 10;

  /** Mosquitto retains a message on this topic, and sends it with the session's next packet id. */
  static final String PACKET_ID_PROBE_TOPIC = "$SYS/broker/version";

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
        source.readName("clientId", "penstock." + nodeId),
        source.readChoice("redelivery", List.of("drop", "deliver"), "drop").equals("drop"),
        source.readValue("resubscribe").isMissingNode() || source.readBoolean("resubscribe"));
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
  public void validateEdit(PropertyReader source, Schema schema, String keyField) {
    if (identity.equals(List.of(keyField)) && source.readValue("redelivery").isMissingNode()) {
      source.addProblem(
          "redelivery",
          "An identity of only the key '%s' cannot tell a redelivery from an equal new message; add a time or a counter to 'identity', or set 'redelivery' to drop (which can lose such a message) or deliver (which can repeat a reading under a new id)"
              .formatted(keyField));
    }
    List<TopicPattern> patterns =
        topics.stream().map(topic -> new TopicPattern(topic, schema)).toList();
    for (int second = 1; second < patterns.size(); second++) {
      for (int first = 0; first < second; first++) {
        if (patterns.get(first).overlapsWith(patterns.get(second))) {
          source.addProblem(
              "topics",
              "The filters '%s' and '%s' overlap, so a broker may send a message once for each; list 'topics' that no topic matches twice"
                  .formatted(topics.get(first), topics.get(second)));
          return;
        }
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
  public List<Problem> checkAccess(SecretResolver secrets) throws Exception {
    Credentials credentials = broker.access().resolveCredentials(secrets);
    return checkClientId(CHECK_CLIENT_ID, credentials).isEmpty()
        ? List.of()
        : checkClientId(clientId, credentials);
  }

  @Override
  public SessionThread.Body createReader(SourceConnection.Context context, SecretResolver secrets) {
    return new MqttReader(this, context);
  }

  /** A broker resends in the original order, so the appended messages precede all others. */
  @Override
  public void acknowledgeAppended(SourceConnection.FinalState state, SessionThread.Session session)
      throws Exception {
    int undecidedCount = new UndecidedMessages(clientId, state.positions()).getPositions().size();
    if (undecidedCount > 0) {
      // The log has their only copy, and accepts no further record of this source.
      throw new IllegalStateException(
          "It has acknowledged messages that only a source with its clientId can append; add one, since abandoning this one discards them: messageCount=%d, clientId=%s"
              .formatted(undecidedCount, clientId));
    }
    if (state.messageHashes().length == 0) {
      return;
    }
    MessageFilter filter = MessageFilter.createForRemoval(state.messageHashes(), hashSession());
    filter.setDropsRedeliveries(dropsRedeliveries);
    AmbiguityDetector ambiguity =
        new AmbiguityDetector(this, state.ingestor(), state.parseSchema());
    List<MqttLink.Received> matches = new ArrayList<>();
    AtomicLong matchCount = new AtomicLong();
    AtomicLong newCount = new AtomicLong();
    CompletableFuture<Boolean> startsWithNewMessage = new CompletableFuture<>();
    try (MqttLink link = MqttLink.create(broker, clientId, session.getCredentials())) {
      boolean isSessionPresent =
          session.waitFor(
              link.connect(message -> {
                if (isDropCounter(message)
                    || (message.header().packetId() == 0 && filter.isPreviewPending())) {
                  return;
                }
                if (isPacketIdProbe(message) || needsNoAppend(filter, message)) {
                  matchCount.incrementAndGet();
                  matches.add(message);
                  if (!filter.isPreviewPending() && !startsWithNewMessage.isDone()) {
                    if (filter.isSessionUnproven() || ambiguity.isAmbiguous(matches, filter)) {
                      startsWithNewMessage.complete(true);
                    } else {
                      matches.forEach(match -> match.acknowledger().run());
                      matches.clear();
                    }
                  }
                } else if (matchCount.get() == 0 || !matches.isEmpty()) {
                  startsWithNewMessage.complete(true);
                } else if (newCount.incrementAndGet() % NEW_MESSAGES_PER_MILLISECOND == 0) {
                  LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                }
              }));
      if (!isSessionPresent) {
        // A later source must also find the session missing.
        SessionLosses losses = new SessionLosses(this, state.positions());
        session.waitFor(state.positionWriter().apply(losses.createLossPositions()));
        session.waitFor(link.tryEndSession());
        return;
      }
      for (int idleCount = 0; idleCount < IDLE_POLL_COUNT; ) {
        long previousCount = matchCount.get();
        // The answer to a request shows that the broker has read the earlier PUBACKs.
        var answer = link.startRoundTrip();
        session.waitFor(CompletableFuture.anyOf(answer, startsWithNewMessage));
        if (startsWithNewMessage.isDone()) {
          return;
        }
        Thread.sleep(SessionThread.POLL_MILLIS);
        session.checkCurrent();
        idleCount = matchCount.get() == previousCount ? idleCount + 1 : 0;
      }
    }
  }

  /**
   * Returns whether {@code message} matches an appended one, whatever its DUP flag, or is an empty
   * one between two of those.
   */
  private static boolean needsNoAppend(MessageFilter filter, MqttLink.Received message) {
    String topic = message.topic().toString();
    PacketHeader header = new PacketHeader(message.header().packetId(), true, 0);
    filter.previewMessage(topic, message.payload(), header);
    return (message.payload().length == 0 && filter.isPreviewPending())
        || filter.isAppended(topic, message.payload(), header);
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

  boolean isPacketIdProbe(MqttLink.Received message) {
    return message.topic().toString().equals(PACKET_ID_PROBE_TOPIC) && !readsStatistics();
  }

  boolean isDropCounter(MqttLink.Received message) {
    return message.topic().toString().equals(DropMonitor.TOPIC) && !readsStatistics();
  }

  /**
   * A broker may replace {@code checkedId} with the username, and the source may start before a
   * slow check ends. So this never uses a clean start, and acknowledges no message.
   */
  private List<Problem> checkClientId(String checkedId, Credentials credentials) throws Exception {
    long timeoutMillis = ExternalChecker.MAX_DURATION.toMillis();
    try (MqttLink link = MqttLink.create(broker, checkedId, credentials)) {
      try {
        if (!link.connect(_ -> {}).get(timeoutMillis, TimeUnit.MILLISECONDS)) {
          link.tryEndSession().get(timeoutMillis, TimeUnit.MILLISECONDS);
        }
        return List.of();
      } catch (ExecutionException e) {
        if (link.isAccessDenied(e.getCause())
            || Stream.iterate(e.getCause(), Objects::nonNull, Throwable::getCause)
                .anyMatch(SSLException.class::isInstance)) {
          return List.of(
              new Problem("source", SessionThread.describeFailure(e, credentials.password())));
        }
        throw e;
      }
    }
  }
}

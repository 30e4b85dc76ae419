package dev.penstock.connectors.mqtt;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.mqtt.MqttLink.Received;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.connectors.session.SourceWriter;
import dev.penstock.core.connector.SourceConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a persistent session, and acknowledges each message once its records are durable. The
 * ingestor's positions list the session's subscriptions, which a broker does not reveal.
 */
final class MqttReader implements SessionThread.Body {
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  /** Keeps the unacknowledged messages far below the 65,535 packet identifiers. */
  private static final int MESSAGE_OVERHEAD_BYTES = 2048;

  private static final int MAX_SUBMISSION_MESSAGE_COUNT = 2048;

  private static final long REQUESTED = 0;
  private static final long GRANTED = 1;
  private static final long REMOVED = -1;

  /** The broker updates its count of drops every 10 s by default. */
  private static final long DROP_REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long MIN_FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_FALLBACK_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final MqttSource settings;
  private final List<String> filters;

  /** Empty if none has a field. */
  private final List<TopicPattern> patterns;

  private final DropMonitor drops;
  private final String dropPositionName;
  private final SourceWriter<Received> writer;
  private final String positionPrefix;
  private final Map<String, Long> statesByFilter = new TreeMap<>();

  private long storedBrokerDropCount;

  /**
   * When the source last connected, or left messages with the broker because its inbox was full.
   */
  private volatile long lagNanos;

  private long fallbackNanos;
  private long fallbackEndNanos = System.nanoTime();

  MqttReader(MqttSource settings, SourceConnection.Context context) {
    this.settings = settings;
    List<TopicPattern> all =
        settings.topics().stream().map(topic -> new TopicPattern(topic, context.schema())).toList();
    filters = all.stream().map(TopicPattern::getFilter).distinct().toList();
    patterns = all.stream().anyMatch(TopicPattern::hasFields) ? all : List.of();
    dropPositionName = "mqtt-drops\n" + settings.broker().formatUrl();
    storedBrokerDropCount = context.positions().getOrDefault(dropPositionName, DropMonitor.UNKNOWN);
    drops = new DropMonitor(storedBrokerDropCount);
    writer =
        new SourceWriter<>(
            context, settings.identity(), Received::payload, message -> message.topic().toString());
    positionPrefix = "mqtt\n" + settings.clientId() + "\n";
    context
        .positions()
        .forEach((name, state) -> {
          if (name.startsWith(positionPrefix)) {
            statesByFilter.put(name.substring(positionPrefix.length()), state);
          }
        });
  }

  @Override
  public void runSession(Session session) throws Exception {
    writer.startConnection();
    filters.forEach(filter -> statesByFilter.putIfAbsent(filter, REQUESTED));
    // The commit comes first, so a deposed primary never takes the session from its successor.
    commitSubscriptions(session);
    Inbox inbox = new Inbox();
    boolean isFallback = System.nanoTime() - fallbackEndNanos < 0;
    MqttLink link =
        MqttLink.create(
            isFallback ? settings.broker().toVersion3() : settings.broker(),
            settings.clientId(),
            session.getPassword());
    try (link) {
      subscribeToTopics(session, link, inbox);
      while (!isFallback || System.nanoTime() - fallbackEndNanos < 0) {
        submitMessages(session, link, inbox);
      }
    } finally {
      inbox.close();
      if (link.hasRefusedMessage() && settings.broker().isVersion5()) {
        startFallback();
      }
    }
  }

  @Override
  public long getDuplicateCount() {
    return writer.getRedeliveryCount();
  }

  /**
   * The library disconnects if a message has an invalid MQTT 5 property, and the broker then sends
   * it again. In 3.1.1 the broker omits the properties, so the session continues in that version
   * for a period, which doubles while such messages keep arriving.
   */
  private void startFallback() {
    boolean isRepeated = System.nanoTime() - fallbackEndNanos < fallbackNanos;
    fallbackNanos =
        isRepeated ? Math.min(2 * fallbackNanos, MAX_FALLBACK_NANOS) : MIN_FALLBACK_NANOS;
    fallbackEndNanos = System.nanoTime() + fallbackNanos;
  }

  private void subscribeToTopics(Session session, MqttLink link, Inbox inbox) throws Exception {
    boolean isSessionPresent =
        session.waitFor(
            link.connect(message -> {
              if (!settings.isDropCounter(message)) {
                inbox.addMessage(message);
              }
            }));
    lagNanos = System.nanoTime();
    if (!isSessionPresent && statesByFilter.containsValue(GRANTED)) {
      writer.addGap(
          "The broker has lost the session, and with it any unread messages: clientId="
              + settings.clientId(),
          settings.broker().formatUrl());
      statesByFilter.replaceAll((_, _) -> REQUESTED);
      commitSubscriptions(session);
    }
    CompletableFuture<?> subscriptions = updateSubscriptions(link);
    // The broker's answers may follow queued messages, so those are read meanwhile.
    while (!subscriptions.isDone()) {
      submitMessages(session, link, inbox);
    }
    subscriptions.get();
    statesByFilter.replaceAll((filter, _) -> filters.contains(filter) ? GRANTED : REMOVED);
    commitSubscriptions(session);
    statesByFilter.keySet().retainAll(filters);
    session.reportSuccess();
    if (!settings.readsStatistics()) {
      drops.watchLink(link, session);
    }
  }

  private CompletableFuture<?> updateSubscriptions(MqttLink link) {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (String filter : filters) {
      answers.add(link.subscribe(filter).thenAccept(granted -> requireQos(filter, granted)));
    }
    statesByFilter.keySet().stream()
        .filter(filter -> !filters.contains(filter))
        .forEach(filter -> answers.add(link.unsubscribe(filter)));
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
  }

  private static void requireQos(String filter, boolean granted) {
    if (!granted) {
      throw new IllegalStateException("The broker did not grant QoS 1 for the filter " + filter);
    }
  }

  private void commitSubscriptions(Session session) throws Exception {
    Map<String, Long> positions = new TreeMap<>();
    statesByFilter.forEach((filter, state) ->
        positions.put(
            positionPrefix + filter,
            state == GRANTED && !filters.contains(filter) ? REQUESTED : state));
    writer.commitPositions(session, positions);
  }

  private void submitMessages(Session session, MqttLink link, Inbox inbox) throws Exception {
    session.checkCurrent();
    link.checkConnected();
    reportDrops(session);
    List<Runnable> acknowledgers = new ArrayList<>();
    Received next = inbox.takeMessage(SessionThread.POLL_MILLIS);
    while (next != null) {
      writer.addMessage(next, findTopicFields(next));
      acknowledgers.add(next.acknowledger());
      boolean isFull = writer.isFull() || acknowledgers.size() >= MAX_SUBMISSION_MESSAGE_COUNT;
      next = isFull ? null : inbox.takeMessage(0);
    }
    if (!acknowledgers.isEmpty()) {
      writer.submitMessages(session, Map.of(), () -> acknowledgeMessages(acknowledgers));
    }
  }

  private Map<String, String> findTopicFields(Received message) {
    for (TopicPattern pattern : patterns) {
      Map<String, String> values = pattern.matchTopic(message.topic().toString());
      if (values != null) {
        return values;
      }
    }
    return Map.of();
  }

  /**
   * Drops at a time when the source kept up were those of other clients, so they get no dead
   * letter.
   */
  private void reportDrops(Session session) throws InterruptedException {
    long brokerCount = drops.getBrokerCount();
    if (brokerCount != storedBrokerDropCount) {
      long dropCount = drops.takeDropCount();
      if (dropCount > 0 && System.nanoTime() - lagNanos < DROP_REPORT_DELAY_NANOS) {
        writer.addGap(
            DropMonitor.describeDrops(dropCount)
                + ". The source was disconnected or behind at the time",
            settings.broker().formatUrl());
      }
      writer.submitMessages(session, Map.of(dropPositionName, brokerCount), () -> {});
      storedBrokerDropCount = brokerCount;
    }
  }

  /** Leaves the event loop. After the link has ended, the broker sends the messages again. */
  private static void acknowledgeMessages(List<Runnable> acknowledgers) {
    Thread.startVirtualThread(
        () -> Transport.tryExecute(Runnable::run, () -> acknowledgers.forEach(Runnable::run)));
  }

  /** Hands messages to the session thread. When full, it blocks the link's own I/O thread. */
  private final class Inbox {
    private final BlockingQueue<Received> queue = new LinkedBlockingQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private volatile boolean closed;

    void addMessage(Received message) {
      if (!closed) {
        if (!freeBytes.tryAcquire(getCostBytes(message))) {
          freeBytes.acquireUninterruptibly(getCostBytes(message));
          lagNanos = System.nanoTime();
        }
        queue.add(message);
      }
    }

    @Nullable Received takeMessage(long timeoutMillis) throws InterruptedException {
      Received message = queue.poll(timeoutMillis, TimeUnit.MILLISECONDS);
      if (message != null) {
        freeBytes.release(getCostBytes(message));
      }
      return message;
    }

    /** Later messages are dropped unacknowledged, so the broker sends them again. */
    void close() {
      closed = true;
      freeBytes.release(MAX_QUEUED_BYTES);
    }

    private static int getCostBytes(Received message) {
      return Math.min(MAX_QUEUED_BYTES, message.payload().length + MESSAGE_OVERHEAD_BYTES);
    }
  }
}

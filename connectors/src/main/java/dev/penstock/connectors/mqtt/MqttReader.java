package dev.penstock.connectors.mqtt;

import com.hivemq.client.mqtt.exceptions.ConnectionFailedException;
import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.ExternalChecker;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.mqtt.MqttLink.Received;
import dev.penstock.connectors.session.MessageFilter;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.connectors.session.SourceWriter;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SourceConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLHandshakeException;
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
  private static final long FLUSH_TIMEOUT_SECONDS = 10;
  private static final String UNUSED_FILTER = "penstock/unused";
  private static final long REQUESTED = 0;
  private static final long GRANTED = 1;
  private static final long REMOVED = -1;

  private final MqttSourceType.Settings settings;
  private final SourceWriter<Received> writer;
  private final String positionPrefix;
  private final Map<String, Long> statesByFilter = new TreeMap<>();

  private MqttReader(SourceConnection.Context context) {
    settings =
        MqttSourceType.Settings.read(
            PropertyReader.of(context.ingestor().path("source")), context.nodeId());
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

  static SessionThread.Body create(SourceConnection.Context context) {
    return new MqttReader(context);
  }

  /**
   * Connects under a random client id, since the source's own would disconnect a running source. A
   * broker may bind the credentials to one id, so a refusal is confirmed under the source's own.
   */
  static List<Problem> checkAccess(MqttSourceType.Settings settings, String password)
      throws Exception {
    return checkClientId(settings.broker(), MqttLink.generateClientId(), password).isEmpty()
        ? List.of()
        : checkClientId(settings.broker(), settings.clientId(), password);
  }

  /**
   * A broker may replace {@code clientId} with the username, so a clean start could discard the
   * source's session. This acknowledges no message, and ends only a session that it has created.
   */
  private static List<Problem> checkClientId(MqttSettings broker, String clientId, String password)
      throws Exception {
    long timeoutMillis = ExternalChecker.MAX_DURATION.toMillis();
    try (MqttLink link = MqttLink.create(broker, clientId, password)) {
      try {
        if (link.connect(_ -> {}).get(timeoutMillis, TimeUnit.MILLISECONDS)) {
          return List.of();
        }
      } catch (ExecutionException e) {
        if (link.isAccessDenied(e.getCause())
            || (e.getCause() instanceof ConnectionFailedException failed
                && failed.getCause() instanceof SSLHandshakeException)) {
          return List.of(new Problem("source", SessionThread.describeFailure(e, password)));
        }
        throw e;
      }
    }
    try (MqttLink link = MqttLink.create(broker, clientId, password)) {
      link.startTransientConnection().get(timeoutMillis, TimeUnit.MILLISECONDS);
    }
    return List.of();
  }

  /** Connects once more, and acknowledges the redeliveries that the removed source has appended. */
  static void acknowledgeAppended(
      MqttSourceType.Settings settings, SourceConnection.FinalState state, String password)
      throws Exception {
    if (state.messageHashes().length == 0) {
      return;
    }
    MessageFilter filter = new MessageFilter(state.messageHashes());
    AtomicLong acknowledgedCount = new AtomicLong();
    try (MqttLink link = MqttLink.create(settings.broker(), settings.clientId(), password)) {
      link.connect(
              message -> {
                if (filter.isAppended(message.topic().toString(), message.payload())) {
                  message.acknowledger().run();
                  acknowledgedCount.incrementAndGet();
                }
              })
          .get(FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      // The answer to a request follows earlier redeliveries, and shows that the PUBACKs were read.
      for (int quietCount = 0; quietCount < 2; ) {
        long previousCount = acknowledgedCount.get();
        link.unsubscribe(UNUSED_FILTER).get(FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        quietCount = acknowledgedCount.get() == previousCount ? quietCount + 1 : 0;
      }
    }
  }

  @Override
  public void runSession(Session session) throws Exception {
    writer.discardMessages();
    settings.topics().forEach(filter -> statesByFilter.putIfAbsent(filter, REQUESTED));
    // The commit comes first, so a deposed primary never takes the session from its successor.
    commitSubscriptions(session);
    Inbox inbox = new Inbox();
    try (MqttLink link =
        MqttLink.create(settings.broker(), settings.clientId(), session.getPassword())) {
      readMessages(session, link, inbox);
    } finally {
      inbox.close();
    }
  }

  private void readMessages(Session session, MqttLink link, Inbox inbox) throws Exception {
    boolean isSessionPresent = session.waitFor(link.connect(inbox::addMessage));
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
    statesByFilter.replaceAll(
        (filter, _) -> settings.topics().contains(filter) ? GRANTED : REMOVED);
    commitSubscriptions(session);
    statesByFilter.keySet().retainAll(settings.topics());
    session.reportSuccess();
    while (true) {
      submitMessages(session, link, inbox);
    }
  }

  private CompletableFuture<?> updateSubscriptions(MqttLink link) {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (String filter : settings.topics()) {
      answers.add(link.subscribe(filter).thenAccept(granted -> requireQos(filter, granted)));
    }
    statesByFilter.keySet().stream()
        .filter(filter -> !settings.topics().contains(filter))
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
            state == GRANTED && !settings.topics().contains(filter) ? REQUESTED : state));
    writer.commitPositions(session, positions);
  }

  private void submitMessages(Session session, MqttLink link, Inbox inbox) throws Exception {
    session.checkCurrent();
    link.checkConnected();
    List<Runnable> acknowledgers = new ArrayList<>();
    Received next = inbox.takeMessage(SessionThread.POLL_MILLIS);
    while (next != null) {
      writer.addMessage(next);
      acknowledgers.add(next.acknowledger());
      boolean isFull = writer.isFull() || acknowledgers.size() >= MAX_SUBMISSION_MESSAGE_COUNT;
      next = isFull ? null : inbox.takeMessage(0);
    }
    if (!acknowledgers.isEmpty()) {
      writer.submitMessages(session, Map.of(), () -> acknowledgeMessages(acknowledgers));
    }
  }

  /** Leaves the event loop. After the link has ended, the broker sends the messages again. */
  private static void acknowledgeMessages(List<Runnable> acknowledgers) {
    Thread.startVirtualThread(
        () -> Transport.tryExecute(Runnable::run, () -> acknowledgers.forEach(Runnable::run)));
  }

  /** Hands messages to the session thread. When full, it blocks the link's own I/O thread. */
  private static final class Inbox {
    private final BlockingQueue<Received> queue = new LinkedBlockingQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private volatile boolean closed;

    void addMessage(Received message) {
      if (!closed) {
        freeBytes.acquireUninterruptibly(getCostBytes(message));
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

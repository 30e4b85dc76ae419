package dev.penstock.connectors.mqtt;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.mqtt.MqttLink.Received;
import dev.penstock.connectors.session.DecodeReservation;
import dev.penstock.connectors.session.MessageFilter;
import dev.penstock.connectors.session.PacketHeader;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.connectors.session.SourceWriter;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Reads a persistent session, and acknowledges each message once its records are durable. The
 * ingestor's positions list the session's subscriptions, which a broker does not reveal.
 */
final class MqttReader implements SessionThread.Body {
  /** A pause in the redeliveries after which the broker may be waiting for an acknowledgement. */
  private static final long WINDOW_WAIT_MILLIS = 10;

  private static final int MAX_SUBMISSION_MESSAGE_COUNT = 2048;

  /** The session may have the filter. A removed one stays so, since its messages may be queued. */
  private static final long REQUESTED = 0;

  private static final long GRANTED = 1;
  private static final Duration WARNING_DURATION = Duration.ofHours(1);

  private final MqttSource settings;
  private final List<String> filters;

  /** Empty if none has a field. */
  private final List<TopicPattern> patterns;

  private final SessionLosses sessionLosses;
  private final FilterEpochs filterEpochs;
  private final DropMonitor drops;
  private final String dropPositionName;
  private final SourceWriter<Received> writer;
  private final UndecidedMessages undecided;
  private final AmbiguityDetector ambiguity;
  private final String positionPrefix;
  private final Map<String, Long> statesByFilter = new TreeMap<>();

  /** Every filter that the source or its predecessors have requested. */
  private final List<TopicPattern> ownPatterns;

  private final String inheritancePositionName;

  /** Whether the session is older than the stored filters, so that it may have others. */
  private boolean hasInheritedSession;

  private final AtomicBoolean isProbeUnanswered = new AtomicBoolean();
  private boolean hasSubscribed;
  private long storedBrokerDropCount;

  private final String sessionPositionName;

  /** Whether the filters were granted by the present broker. The stored ones name no address. */
  private boolean isGrantedByBroker;

  /** The position that has the restore epoch in which the filters were last granted. */
  private final String restorePositionName;

  private final long restoreEpoch;

  private DeferredFilters deferred = new DeferredFilters(List.of(), List.of());

  MqttReader(MqttSource settings, SourceConnection.Context context) {
    this.settings = settings;
    undecided = new UndecidedMessages(settings.clientId(), context.positions());
    ambiguity = new AmbiguityDetector(settings, context.ingestor(), context.schema());
    List<TopicPattern> all =
        settings.topics().stream().map(topic -> new TopicPattern(topic, context.schema())).toList();
    filters = all.stream().map(TopicPattern::getFilter).distinct().toList();
    patterns = all.stream().anyMatch(TopicPattern::hasFields) ? all : List.of();
    dropPositionName = "mqtt-drops\n" + settings.broker().formatUrl();
    storedBrokerDropCount = context.positions().getOrDefault(dropPositionName, DropMonitor.UNKNOWN);
    sessionLosses = new SessionLosses(settings, context.positions());
    filterEpochs = new FilterEpochs(settings.clientId(), filters, context.positions());
    drops = new DropMonitor(storedBrokerDropCount);
    writer =
        new SourceWriter<>(
            context,
            settings.identity(),
            Received::payload,
            message -> message.topic().toString(),
            Received::header,
            settings.hashSession(),
            null);
    writer.getMessageFilter().setDropsRedeliveries(settings.dropsRedeliveries());
    positionPrefix = "mqtt\n" + settings.clientId() + "\n";
    context
        .positions()
        .forEach((name, state) -> {
          if (name.startsWith(positionPrefix)) {
            statesByFilter.put(name.substring(positionPrefix.length()), state);
          }
        });
    filters.forEach(filter -> statesByFilter.putIfAbsent(filter, REQUESTED));
    ownPatterns =
        statesByFilter.keySet().stream()
            .map(filter -> new TopicPattern(filter, Schema.of()))
            .toList();
    restorePositionName = "mqtt-restore\n" + settings.clientId();
    restoreEpoch = context.restoreEpoch().value();
    // The original of a restored cluster may have edited the session's filters after the cut.
    boolean knowsSession =
        context.positions().getOrDefault(restorePositionName, 0L) == restoreEpoch;
    hasSubscribed = knowsSession && statesByFilter.containsValue(GRANTED);
    inheritancePositionName = "mqtt-inherited\n" + settings.clientId();
    hasInheritedSession = context.positions().containsKey(inheritancePositionName);
    sessionPositionName = "mqtt-granted\n" + settings.clientId();
    isGrantedByBroker =
        knowsSession
            && context.positions().getOrDefault(sessionPositionName, -1L) == settings.hashSession();
  }

  @Override
  public void runSession(Session session) throws Exception {
    writer.startConnection();
    // The commit comes first, so a deposed primary never takes the session from its successor.
    commitSubscriptions(session);
    if (!undecided.isEmpty()) {
      // The previous session may have ended before it submitted them.
      writer.commitPositions(session, undecided.getPositions());
    }
    MqttInbox inbox = new MqttInbox(settings.broker().isVersion5(), undecided);
    MqttLink link =
        MqttLink.create(settings.broker(), settings.clientId(), session.getCredentials());
    try (link) {
      subscribeToTopics(session, link, inbox);
      if (!settings.readsStatistics()) {
        drops.watchLink(link, session);
      }
      while (true) {
        submitMessages(session, link, inbox);
        List<String> dueFilters = deferred.takeDueFilters();
        if (!dueFilters.isEmpty()) {
          waitForSubscriptions(session, link, inbox, link.subscribe(dueFilters, false));
        }
      }
    } finally {
      inbox.close();
    }
  }

  @Override
  public long getDuplicateCount() {
    return writer.getRedeliveryCount();
  }

  private void subscribeToTopics(Session session, MqttLink link, MqttInbox inbox) throws Exception {
    link.pauseReadingAfterConnection();
    boolean isSessionPresent =
        session.waitFor(
            link.connect(message -> {
              if (!settings.isDropCounter(message)) {
                inbox.addMessage(message);
              }
            }));
    isSessionPresent &= !sessionLosses.hasUnreportedLoss();
    inbox.lag.recordLag();
    if (!isSessionPresent && statesByFilter.containsValue(GRANTED)) {
      writer.addGap(
          "The broker has lost the session, and with it any unread messages: clientId="
              + settings.clientId(),
          settings.broker().formatUrl());
      statesByFilter.replaceAll((_, _) -> REQUESTED);
    }
    if (!isSessionPresent) {
      writer.forgetMessages();
      sessionLosses.markReported();
      commitSubscriptions(session);
    }
    if (isSessionPresent && !hasSubscribed) {
      writer.commitPositions(session, Map.of(inheritancePositionName, 1L));
      hasInheritedSession = true;
    }
    hasSubscribed = true;
    // Only MQTT 5 can repeat a subscription without requesting the retained messages.
    boolean repeatsAtOnce = settings.resubscribes() && settings.broker().isVersion5();
    deferred =
        new DeferredFilters(
            settings.resubscribes() && !repeatsAtOnce
                ? filters.stream().filter(this::isGranted).toList()
                : List.of(),
            ownPatterns);
    CompletableFuture<?> answers =
        updateSubscriptions(
            link, filters.stream().filter(filter -> repeatsAtOnce || !isGranted(filter)).toList());
    link.resumeReading();
    waitForSubscriptions(session, link, inbox, answers);
    statesByFilter.replaceAll((filter, _) -> filters.contains(filter) ? GRANTED : REQUESTED);
    isGrantedByBroker = true;
    filterEpochs.recordSubscriptions(filters);
    commitSubscriptions(session);
    session.reportSuccess();
  }

  /** The broker's answers may follow queued messages, so those are read meanwhile. */
  private void waitForSubscriptions(
      Session session, MqttLink link, MqttInbox inbox, CompletableFuture<?> answers)
      throws Exception {
    while (!answers.isDone()) {
      submitMessages(session, link, inbox);
    }
    answers.get();
  }

  /** Subscribes to {@code addedFilters}, and unsubscribes from those that have been removed. */
  private CompletableFuture<?> updateSubscriptions(MqttLink link, List<String> addedFilters) {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    // The library sends only ten requests ahead of their answers, which a backlog can delay.
    if (!addedFilters.isEmpty()) {
      answers.add(link.subscribe(addedFilters, false));
    }
    List<String> removedFilters =
        statesByFilter.keySet().stream().filter(filter -> !filters.contains(filter)).toList();
    if (!removedFilters.isEmpty()) {
      answers.add(link.unsubscribe(removedFilters));
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
  }

  private boolean isGranted(String filter) {
    return isGrantedByBroker
        && filterEpochs.isSubscribed(filter)
        && statesByFilter.getOrDefault(filter, REQUESTED) == GRANTED;
  }

  private void commitSubscriptions(Session session) throws Exception {
    Map<String, Long> positions = new TreeMap<>(sessionLosses.getReportedPositions());
    statesByFilter.forEach((filter, state) ->
        positions.put(
            positionPrefix + filter,
            state == GRANTED && !filters.contains(filter) ? REQUESTED : state));
    if (isGrantedByBroker) {
      positions.put(sessionPositionName, settings.hashSession());
      if (restoreEpoch != 0) {
        positions.put(restorePositionName, restoreEpoch);
      }
    }
    filterEpochs.collectPositions(positions);
    writer.commitPositions(session, positions);
  }

  private void submitMessages(Session session, MqttLink link, MqttInbox inbox) throws Exception {
    session.checkCurrent();
    link.checkConnected();
    reportDrops(session, inbox.lag);
    writer.waitForCapacity(session);
    List<Received> messages = new ArrayList<>();
    if (link.receptionGate.hasRequest() && inbox.isEmpty()) {
      writer.endLargeInput();
      writer.admitLargeInput(session);
      inbox.lag.recordLag();
      link.receptionGate.grantRequest();
    }
    Received next = takeMessage(session, link, inbox, SessionThread.POLL_MILLIS);
    while (next != null) {
      deferred.recordMessage(next);
      if (isForeign(next)) {
        session.reportWarning(
            "Skipping the messages of a subscription that an earlier client left in the session; end the session, or use another clientId: topic="
                + next.topic(),
            WARNING_DURATION);
      } else if (!settings.isPacketIdProbe(next)) {
        writer.addMessage(next, findTopicFields(next));
      }
      messages.add(next);
      boolean isFull = writer.isFull() || messages.size() >= MAX_SUBMISSION_MESSAGE_COUNT;
      next = isFull ? null : takeMessage(session, link, inbox, 0);
    }
    if (!messages.isEmpty()) {
      List<Runnable> acknowledgers = messages.stream().map(Received::acknowledger).toList();
      Map<String, Long> removals = undecided.createRemovals(messages);
      writer.submitMessages(
          session,
          removals,
          () -> {
            inbox.lag.recordAcknowledgements(acknowledgers.size());
            acknowledgeMessages(acknowledgers);
          });
      undecided.applyRemovals(removals);
      if (messages.stream()
          .anyMatch(message -> DecodeReservation.needsReservation(message.payload().length))) {
        writer.endLargeInput();
      }
      writer.waitForCapacity(session);
    }
  }

  /**
   * Returns the next message, after reading ahead until the filter can tell whether it is a
   * redelivery. Matches that fill {@link MqttInbox#MAX_QUEUED_BYTES} count as redeliveries.
   */
  private @Nullable Received takeMessage(
      Session session, MqttLink link, MqttInbox inbox, long timeoutMillis) throws Exception {
    MessageFilter filter = writer.getMessageFilter();
    Received next = inbox.previewed.isEmpty() ? inbox.takeMessage(timeoutMillis) : null;
    long costBytes = 0;
    boolean hadRedeliveries = filter.hasPreviewedRedeliveries();
    while (next != null) {
      inbox.previewed.add(next);
      if (settings.isPacketIdProbe(next)) {
        PacketHeader header = next.header();
        if (filter.isPreviewPending() && header.packetId() != 0 && !header.isDuplicate()) {
          filter.previewNewPacketId(header.packetId());
        }
      } else if (!isForeign(next)) {
        filter.previewMessage(next.topic().toString(), next.payload(), next.header());
      }
      if (!filter.isPreviewPending()) {
        break;
      }
      boolean isFull = costBytes >= MqttInbox.MAX_QUEUED_BYTES;
      costBytes += MqttInbox.getCostBytes(next);
      next = isFull ? null : inbox.takeMessage(WINDOW_WAIT_MILLIS);
      if (next == null && !isFull) {
        boolean exceedsStorage =
            !settings.broker().isVersion5() && !tryStorePreviewed(session, inbox);
        next = waitForRedelivery(session, link, inbox);
        isFull = exceedsStorage && !undecided.isEmpty();
      }
      if (next == null) {
        filter.finishPreview(isFull);
      }
    }
    if (!hadRedeliveries
        && filter.hasPreviewedRedeliveries()
        && ambiguity.isAmbiguous(
            inbox.previewed.stream()
                .filter(message ->
                    filter.matchesStored(
                        message.topic().toString(), message.payload(), message.header()))
                .toList(),
            filter)) {
      writer.rejectRedeliveries(
          filter.isSessionUnproven()
              ? AmbiguityDetector.NEW_ADDRESS_ERROR
              : AmbiguityDetector.ERROR);
    } else if (filter.isSessionUnproven()
        && !hadRedeliveries
        && filter.hasPreviewedRedeliveries()) {
      filter.finishPreview(false); // If they are redeliveries, identity drops their readings.
    }
    return inbox.previewed.isEmpty() ? null : inbox.previewed.removeFirst();
  }

  /**
   * Stores and acknowledges the previewed messages, so that a broker whose window is full sends the
   * next ones. MQTT 3.1.1 cannot ask for a larger window. Returns false if they are too large.
   */
  private boolean tryStorePreviewed(Session session, MqttInbox inbox) throws Exception {
    List<Received> messages = inbox.previewed.subList(inbox.storedCount, inbox.previewed.size());
    List<Received> added =
        messages.stream()
            .filter(
                message -> message.header().isDuplicate() && !undecided.containsMessage(message))
            .toList();
    if (!added.isEmpty()) {
      Map<String, Long> positions = undecided.addMessages(added);
      if (positions.isEmpty()) {
        return false;
      }
      writer.commitPositions(session, positions);
      added.forEach(message -> message.acknowledger().run());
      messages.replaceAll(message ->
          message.header().isDuplicate()
              ? new Received(message.topic(), message.payload(), message.header(), () -> {})
              : message);
    }
    inbox.storedCount = inbox.previewed.size();
    return true;
  }

  /** Returns null only if the broker answers a request and sends no message, so not in a stall. */
  private @Nullable Received waitForRedelivery(Session session, MqttLink link, MqttInbox inbox)
      throws Exception {
    Received next = inbox.takeMessage(SessionThread.POLL_MILLIS);
    for (int idleCount = 0; next == null && idleCount < MqttSource.IDLE_POLL_COUNT; idleCount++) {
      if (idleCount == MqttSource.IDLE_POLL_COUNT / 2) {
        requestPacketId(link);
      }
      CompletableFuture<?> answer = link.startRoundTrip();
      do {
        link.receptionGate.grantRequest();
        next = inbox.takeMessage(SessionThread.POLL_MILLIS);
        session.checkCurrent();
        link.checkConnected();
      } while (next == null && !answer.isDone());
    }
    return next;
  }

  /**
   * Makes the broker send a retained message, whose packet identifier shows whether the missing
   * redeliveries have expired. A broker that disconnects instead is not asked on the next attempt.
   */
  private void requestPacketId(MqttLink link) {
    if (settings.readsStatistics() || isProbeUnanswered.getAndSet(false)) {
      return;
    }
    isProbeUnanswered.set(true);
    var _ = link.subscribe(List.of(MqttSource.PACKET_ID_PROBE_TOPIC), true);
    var _ =
        link.unsubscribe(List.of(MqttSource.PACKET_ID_PROBE_TOPIC))
            .thenRun(() -> isProbeUnanswered.set(false));
  }

  /** A broker may give a filter such as $queue/a a meaning of its own, so it counts as matching. */
  private boolean isForeign(Received message) {
    return hasInheritedSession
        && !settings.isPacketIdProbe(message)
        && ownPatterns.stream()
            .noneMatch(pattern ->
                pattern.isBrokerSpecific()
                    || pattern.matchTopic(message.topic().toString()) != null);
  }

  private Map<String, String> findTopicFields(Received message) {
    return TopicPattern.findFields(patterns, message.topic().toString());
  }

  /**
   * Drops at a time when the source kept up were those of other clients, so they get no dead
   * letter.
   */
  private void reportDrops(Session session, LagTracker lag) throws InterruptedException {
    long brokerCount = drops.getBrokerCount();
    if (brokerCount != storedBrokerDropCount) {
      long dropCount = drops.takeDropCount();
      if (dropCount > 0 && lag.hasRecentLag()) {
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
}

package dev.penstock.connectors.delivery;

import dev.penstock.client.protocol.FairExecutor;
import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.budget.ConnectionQuota;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.connectors.budget.RetryScheduler;
import dev.penstock.connectors.tls.TlsCredentials;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The part that the HTTP and native sinks share: the hand-over from the event loop to one I/O
 * thread, credentials and the status. All state but the inbox and the error is confined to that
 * thread. An idle sink has no timer.
 */
public abstract class StreamSink implements SinkStream {
  /** How long a request may be unanswered before the status says so. */
  public static final long SLOW_ANSWER_MILLIS = 2_000;

  private static final long CREDENTIAL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_QUOTED_LENGTH = 300;
  private static final int MAX_SEARCHED_LENGTH = 2048;

  /** Resolved settings. {@code values} has the keys of {@link StreamSettings#secrets}. */
  public record Credentials(@Nullable SslContext tls, Map<String, String> values) {
    @Override
    public String toString() {
      return "Credentials" + values.keySet();
    }
  }

  private final String nodeId;
  private final String pipeline;
  private final ConnectorBudget budget;
  private final EventLoop loop;
  private final SecretResolver secrets;
  private final Queue<Item> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final SinkPacer pacer = new SinkPacer();
  private final DeliveryQueue queue = new DeliveryQueue();
  private volatile @Nullable String deliveryError;
  private volatile @Nullable String credentialError;
  private volatile boolean closed;
  private volatile boolean isConnecting;
  private @Nullable StreamSettings settings;
  private @Nullable Credentials credentials;
  private long credentialNanos;

  /** The values from which the TLS context of {@link #credentials} was created. */
  private @Nullable TlsCredentials tlsCredentials;

  private int settingsVersion;
  private boolean loading;
  private boolean isDispatchQueued;
  private boolean isEagerConnectionDue;

  protected StreamSink(String nodeId, SinkType.Context context) {
    this.nodeId = nodeId;
    pipeline = ConnectorBudget.getPipeline(nodeId);
    budget = context.budget();
    loop = context.threads().next();
    secrets = context.secrets();
  }

  /** Reads and adopts the properties of a valid {@code sink}. */
  protected abstract StreamSettings applySettings(JsonNode sink);

  /** Sends what can be sent. */
  protected abstract void sendQueued(Credentials current);

  /** Connects although nothing is queued, if the budget has room. */
  protected abstract void connectAhead(Credentials current);

  /** Returns whether a connection has been opened and cannot take a request yet. */
  protected abstract boolean hasPendingConnection();

  /** Returns the queues that hold rows besides {@link #getQueue}. */
  protected List<DeliveryQueue> getOtherQueues() {
    return List.of();
  }

  protected abstract void closeChannels();

  @Override
  public final void send(Item item) {
    inbox.add(item);
    if (!drainScheduled.getAndSet(true)) {
      Transport.tryExecute(loop, this::drainInbox);
    }
  }

  private void drainInbox() {
    long delayNanos = pacer.reserveSendSlot(SinkPacer.ACTIVITY.get(), System.nanoTime());
    if (delayNanos > 0) {
      var _ = loop.schedule(this::drainInbox, delayNanos, TimeUnit.NANOSECONDS);
      return;
    }
    drainScheduled.set(false);
    for (Item next; (next = inbox.poll()) != null; ) {
      queue.add(next);
    }
    dispatch();
  }

  @Override
  public final void removeAbandoned() {
    Transport.tryExecute(
        loop,
        () -> {
          queue.removeAbandoned();
          getOtherQueues().forEach(DeliveryQueue::removeAbandoned);
          dispatch();
        });
  }

  @Override
  public final boolean isConnecting() {
    return isConnecting && credentialError == null;
  }

  @Override
  public final void connectEagerly() {
    isConnecting = true;
    Transport.tryExecute(
        loop,
        () -> {
          isConnecting = true;
          isEagerConnectionDue = true;
          dispatch();
        });
  }

  @Override
  public final void updateSettings(JsonNode sink) {
    Transport.tryExecute(
        loop,
        () -> {
          settings = applySettings(sink);
          settingsVersion++;
          credentials = null;
          loading = false;
          dispatch();
        });
  }

  @Override
  public final @Nullable String getError() {
    String error = credentialError;
    return error == null ? deliveryError : error;
  }

  @Override
  public final void close() {
    closed = true;
    Transport.tryExecute(
        loop,
        () -> {
          queue.clear();
          closeChannels();
        });
  }

  /** Creates the quota of one connection, which dispatches when it has waited. */
  public final ConnectionQuota createQuota() {
    return budget.createSocketQuota(nodeId, this::dispatchLater);
  }

  /** Counts a failure, and dispatches after the delay. */
  public final void startBackoff(RetryScheduler backoff) {
    var _ = backoff.startDelay().thenRun(this::dispatchLater);
  }

  /** Dispatches in a task of its own. Thread-safe. */
  public final void dispatchLater() {
    Transport.tryExecute(loop, this::dispatch);
  }

  protected final String getNodeId() {
    return nodeId;
  }

  /** Sends what can be sent, in the pipeline's next turn on the thread. */
  public final void dispatch() {
    if (!isDispatchQueued) {
      isDispatchQueued = true;
      FairExecutor.getInstance(loop).execute(pipeline, this::sendIfResolved);
    }
  }

  private void sendIfResolved() {
    isDispatchQueued = false;
    if (closed) {
      return;
    }
    StreamSettings current = getSettings();
    if (credentials == null && !current.tls().enabled() && current.secrets().isEmpty()) {
      credentials = new Credentials(null, Map.of());
      credentialError = null;
    }
    if (!loading
        && (credentials == null
            || ((!current.secrets().isEmpty() || current.tls().clientCertificate() != null)
                && System.nanoTime() - credentialNanos > CREDENTIAL_LIFETIME_NANOS))) {
      loadCredentials(current);
    }
    Credentials resolved = credentials;
    if (resolved != null) {
      sendQueued(resolved);
      if (isEagerConnectionDue) {
        isEagerConnectionDue = false;
        connectAhead(resolved);
      }
      if (isConnecting && !hasPendingConnection()) {
        isConnecting = false;
      }
    }
  }

  public final EventLoop getLoop() {
    return loop;
  }

  public final StreamSettings getSettings() {
    return Objects.requireNonNull(settings);
  }

  public final ScheduledFuture<?> schedule(long delayMillis, Runnable task) {
    return loop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Makes a sink's answer fit for the status: short, on one line, and free of our secrets. */
  public static String quoteAnswer(String answer, Credentials used) {
    // The second half is searched only for the rest of a secret that starts in the first.
    String searched = answer.substring(0, Math.min(answer.length(), MAX_SEARCHED_LENGTH));
    String text =
        new SecretRedactor(used.values.values()).redactPrefix(searched, MAX_SEARCHED_LENGTH / 2);
    text = text.replaceAll("[\\p{Cc}\\p{Cf}]+", " ").strip();
    return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
  }

  protected final DeliveryQueue getQueue() {
    return queue;
  }

  protected final void setError(@Nullable String error) {
    deliveryError = error;
  }

  /** Reads files and trust stores on another thread. Earlier values stay in use meanwhile. */
  private void loadCredentials(StreamSettings source) {
    loading = true;
    int version = settingsVersion;
    SslContext knownTls = credentials == null ? null : credentials.tls;
    TlsCredentials knownTlsCredentials = tlsCredentials;
    Thread.startVirtualThread(() -> {
      try {
        Map<String, String> values = new TreeMap<>();
        source
            .secrets()
            .forEach((name, secret) -> values.put(name, secrets.resolveSingleLine(secret)));
        TlsCredentials resolved = source.tls().resolveCredentials(secrets);
        SslContext tls =
            source.tls().enabled() && (knownTls == null || !resolved.equals(knownTlsCredentials))
                ? resolved.createNettyContext()
                : knownTls;
        Transport.tryExecute(
            loop, () -> finishLoading(version, new Credentials(tls, values), resolved, null));
      } catch (IllegalArgumentException e) {
        Transport.tryExecute(loop, () -> finishLoading(version, null, null, e.getMessage()));
      }
    });
  }

  private void finishLoading(
      int version,
      @Nullable Credentials loaded,
      @Nullable TlsCredentials loadedTls,
      @Nullable String error) {
    if (version != settingsVersion) {
      return;
    }
    credentials = loaded;
    tlsCredentials = loadedTls;
    credentialError = error;
    credentialNanos = System.nanoTime();
    var _ =
        schedule(
            loaded == null ? RetryScheduler.MAX_DELAY_MILLIS : 0,
            () -> {
              loading &= version != settingsVersion;
              dispatch();
            });
  }
}

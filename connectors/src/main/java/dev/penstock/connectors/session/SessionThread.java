package dev.penstock.connectors.session;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.budget.RetryScheduler;
import dev.penstock.connectors.delivery.StreamSink;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.tls.TlsCredentials;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The thread of one connection whose client library blocks. It runs one session after another: a
 * session ends when it fails, or when its settings or its secrets have changed. A platform thread
 * exists only during a session.
 */
public final class SessionThread {
  /** The longest that a session should block between calls of {@link Session#checkCurrent}. */
  public static final long POLL_MILLIS = 200;

  private static final long CREDENTIAL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Connects, works until an exception is thrown, and releases the connection. */
  public interface Body {
    void runSession(Session session) throws Exception;

    /** Returns the number of messages that a source has dropped as redeliveries. Thread-safe. */
    default long getDuplicateCount() {
      return 0;
    }

    /** Blocks until a session should start, or returns false to be called again. */
    default boolean awaitAdmission() throws InterruptedException {
      return true;
    }

    /** Releases what {@link #awaitAdmission} has acquired. */
    default void releaseAdmission() {}

    /**
     * Returns whether the session should end, because another connection waits for its resources.
     */
    default boolean isTurnOver() {
      return false;
    }
  }

  private static final class ObsoleteSessionException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Warning(String text, long startNanos, Duration duration) {}

  private record Wait(String subject, long startNanos) {}

  private final String name;
  private final SecretResolver secrets;
  private final RetryScheduler backoff;
  private volatile JsonNode settings;
  private volatile boolean closed;
  private volatile @Nullable String error;
  private volatile @Nullable Wait currentWait;
  private volatile @Nullable Warning warning;

  public SessionThread(
      String name, JsonNode settings, SecretResolver secrets, RetryScheduler backoff) {
    this.backoff = backoff;
    this.name = name;
    this.settings = settings;
    this.secrets = secrets;
  }

  public void start(Body body) {
    Thread.startVirtualThread(() -> runSessions(body));
  }

  /** Thread-safe. */
  public void updateSettings(JsonNode replacement) {
    settings = replacement;
    warning = null;
    backoff.reset();
  }

  /** Thread-safe. */
  public @Nullable String getError() {
    Wait wait = currentWait;
    String failure = error;
    long waitMillis =
        wait == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - wait.startNanos);
    return failure == null && wait != null && waitMillis > StreamSink.SLOW_ANSWER_MILLIS
        ? "No answer for %d s while %s".formatted(waitMillis / 1000, wait.subject)
        : failure;
  }

  /** Thread-safe. */
  public @Nullable String getWarning() {
    Warning latest = warning;
    return latest == null
            || Duration.ofNanos(System.nanoTime() - latest.startNanos).compareTo(latest.duration)
                > 0
        ? null
        : latest.text;
  }

  /** Makes the thread end its session and exit. Thread-safe. */
  public void close() {
    closed = true;
    backoff.reset();
  }

  public boolean isClosed() {
    return closed;
  }

  /** Clears the status while no session runs. */
  public void clearError() {
    error = null;
  }

  /** Describes {@code failure} and its causes on one short line, without {@code password}. */
  public static String describeFailure(Throwable failure, String password) {
    String text =
        Transport.describeCauses(
            failure instanceof ExecutionException ? failure.getCause() : failure);
    return StreamSink.quoteAnswer(
        text, new StreamSink.Credentials(null, Map.of("password", password)));
  }

  private void runSessions(Body body) {
    try {
      while (!closed) {
        if (body.awaitAdmission() && !closed) {
          Session session = new Session(settings, body);
          Thread.ofPlatform()
              .daemon()
              .name("penstock-connector-" + name)
              .start(session::run)
              .join();
          currentWait = null;
          body.releaseAdmission();
          if (session.hasFailed) {
            waitForBackoff();
          }
        }
      }
    } catch (InterruptedException _) {
      closed = true;
    } finally {
      body.releaseAdmission();
    }
  }

  private void waitForBackoff() {
    if (!closed) {
      backoff.startDelay().join();
    }
  }

  /** One connection attempt's view of the settings and the status. Confined to the thread. */
  public final class Session {
    private final JsonNode sessionSettings;
    private final AccessSettings access;
    private Credentials credentials =
        new Credentials("", new TlsCredentials(null, null, null, null));
    private volatile long credentialNanos = System.nanoTime();

    private volatile @Nullable Long deadlineNanos;

    private final Body body;

    /** Stays set if the thread dies of an error. */
    private boolean hasFailed = true;

    private Session(JsonNode sessionSettings, Body body) {
      this.body = body;
      this.sessionSettings = sessionSettings;
      access = AccessSettings.read(PropertyReader.of(sessionSettings));
    }

    private void run() {
      try {
        credentials = access.resolveCredentials(secrets);
        startWait("connecting");
        body.runSession(this);
        hasFailed = false;
      } catch (ObsoleteSessionException _) {
        hasFailed = false;
      } catch (Exception | LinkageError | OutOfMemoryError e) {
        error = describeFailure(e, getPassword());
      }
    }

    public PropertyReader getProperties() {
      return PropertyReader.of(sessionSettings);
    }

    public AccessSettings getAccess() {
      return access;
    }

    /** Returns the password's value, or an empty string. */
    public String getPassword() {
      return credentials.password();
    }

    public Credentials getCredentials() {
      return credentials;
    }

    /** Returns the credentials of other settings than this session's. May block on the disk. */
    public Credentials resolveCredentials(AccessSettings other) {
      return other.resolveCredentials(secrets);
    }

    /**
     * Ends the session without an error after {@code duration}, or never if it is null.
     * Thread-safe.
     */
    public void setDeadline(@Nullable Duration duration) {
      deadlineNanos = duration == null ? null : System.nanoTime() + duration.toNanos();
    }

    /**
     * Throws if the connection is closed, is past its deadline, or has other settings or other
     * secrets by now.
     */
    @SuppressWarnings("ReferenceEquality") // Each update is a new object.
    public void checkCurrent() {
      Long endNanos = deadlineNanos;
      if (closed
          || settings != sessionSettings
          || (endNanos != null && System.nanoTime() - endNanos > 0)
          || (error != null && body.isTurnOver())) {
        throw new ObsoleteSessionException();
      }
      if (System.nanoTime() - credentialNanos > CREDENTIAL_LIFETIME_NANOS) {
        credentialNanos = System.nanoTime();
        if (!credentials.equals(access.resolveCredentials(secrets))) {
          throw new ObsoleteSessionException();
        }
      }
    }

    /** Returns a second thread, which starts on first use. The caller closes it. */
    public ExecutorService createHelper() {
      return Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("penstock-connector-helper-" + name).factory());
    }

    /** Names what the session is doing, for the status if it takes long. */
    public void startWait(String subject) {
      currentWait = new Wait(subject, System.nanoTime());
    }

    public void endWait() {
      currentWait = null;
    }

    /** Waits for {@code future} for at most the configured timeout. Thread-safe. */
    public <T extends @Nullable Object> T waitFor(Future<T> future)
        throws ExecutionException, InterruptedException, TimeoutException {
      return waitFor(future, () -> {});
    }

    /** Also runs {@code periodicCheck} while it waits, which may end the wait with an exception. */
    public <T extends @Nullable Object> T waitFor(Future<T> future, Runnable periodicCheck)
        throws ExecutionException, InterruptedException, TimeoutException {
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < access.timeout().toNanos()) {
        try {
          return future.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          checkCurrent();
          periodicCheck.run();
        }
      }
      throw new TimeoutException("No answer within timeout=" + access.timeout().toSeconds() + "s");
    }

    /**
     * Shows {@code text} in the status for {@code duration}, in place of an earlier warning.
     * Thread-safe.
     */
    public void reportWarning(String text, Duration duration) {
      warning = new Warning(text, System.nanoTime(), duration);
    }

    /** Clears the status and the backoff. */
    public void reportSuccess() {
      currentWait = null;
      error = null;
      backoff.reset();
    }

    /** Repeats {@code action}, which has thrown {@code failure}, while it throws that type. */
    public void retryAction(RuntimeException failure, Runnable action) {
      for (RuntimeException latest = failure; ; ) {
        reportFailure(latest);
        checkCurrent();
        try {
          action.run();
          reportSuccess();
          return;
        } catch (RuntimeException e) {
          if (!failure.getClass().isInstance(e)) {
            throw e;
          }
          latest = e;
        }
      }
    }

    /** Shows {@code failure} in the status, and sleeps for the backoff. */
    public void reportFailure(Throwable failure) {
      error = describeFailure(failure, getPassword());
      waitForBackoff();
    }
  }
}

package dev.penstock.connectors.session;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.delivery.StreamSink;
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
 * session ends when it fails, or when its settings or its password have changed.
 */
public final class SessionThread {
  /** The longest that a session should block between calls of {@link Session#checkCurrent}. */
  public static final long POLL_MILLIS = 200;

  private static final long PASSWORD_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Connects, works until an exception is thrown, and releases the connection. */
  public interface Body {
    void runSession(Session session) throws Exception;
  }

  private static final class ObsoleteSessionException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Wait(String subject, long startNanos) {}

  private final String name;
  private final SecretResolver secrets;
  private volatile JsonNode settings;
  private volatile boolean closed;
  private volatile @Nullable String error;
  private volatile @Nullable Wait currentWait;
  private int consecutiveFailureCount;

  public SessionThread(String name, JsonNode settings, SecretResolver secrets) {
    this.name = name;
    this.settings = settings;
    this.secrets = secrets;
  }

  public void start(Body body) {
    Thread.ofPlatform().daemon().name("penstock-connector-" + name).start(() -> runSessions(body));
  }

  /** Thread-safe. */
  public void updateSettings(JsonNode replacement) {
    settings = replacement;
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

  /** Makes the thread end its session and exit. Thread-safe. */
  public void close() {
    closed = true;
  }

  /** Describes {@code failure} and its causes on one short line, without {@code password}. */
  public static String describeFailure(Throwable failure, String password) {
    String text =
        Transport.describeCauses(
            failure instanceof ExecutionException ? failure.getCause() : failure);
    return StreamSink.quoteAnswer(
        password.isEmpty() ? text : text.replace(password, "[secret]"),
        new StreamSink.Credentials(null, Map.of()));
  }

  private void runSessions(Body body) {
    while (!closed) {
      Session session = new Session(settings);
      try {
        session.password = session.access.resolvePassword(secrets);
        session.startWait("connecting");
        body.runSession(session);
      } catch (ObsoleteSessionException _) {
        consecutiveFailureCount = 0;
      } catch (Exception | LinkageError e) {
        session.reportFailure(e);
      }
    }
  }

  /** One connection attempt's view of the settings and the status. Confined to the thread. */
  public final class Session {
    private final JsonNode sessionSettings;
    private final AccessSettings access;
    private String password = "";
    private long passwordNanos = System.nanoTime();

    private Session(JsonNode sessionSettings) {
      this.sessionSettings = sessionSettings;
      access = AccessSettings.read(PropertyReader.of(sessionSettings));
    }

    public PropertyReader getProperties() {
      return PropertyReader.of(sessionSettings);
    }

    public AccessSettings getAccess() {
      return access;
    }

    /** Returns the password's value, or an empty string. */
    public String getPassword() {
      return password;
    }

    /** Throws if the connection is closed, or has other settings or another password by now. */
    @SuppressWarnings("ReferenceEquality") // Each update is a new object.
    public void checkCurrent() {
      if (closed || settings != sessionSettings) {
        throw new ObsoleteSessionException();
      }
      if (System.nanoTime() - passwordNanos > PASSWORD_LIFETIME_NANOS) {
        passwordNanos = System.nanoTime();
        if (!password.equals(access.resolvePassword(secrets))) {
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

    /** Waits for {@code future} for at most the configured timeout. */
    public <T extends @Nullable Object> T waitFor(Future<T> future)
        throws ExecutionException, InterruptedException, TimeoutException {
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < access.timeout().toNanos()) {
        try {
          return future.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          checkCurrent();
        }
      }
      throw new TimeoutException("No answer within timeout=" + access.timeout().toSeconds() + "s");
    }

    /** Clears the status and the backoff. */
    public void reportSuccess() {
      currentWait = null;
      error = null;
      consecutiveFailureCount = 0;
    }

    /** Shows {@code failure} in the status, and sleeps for the backoff. */
    public void reportFailure(Throwable failure) {
      error = describeFailure(failure, password);
      try {
        Thread.sleep(StreamSink.getBackoffMillis(4 + consecutiveFailureCount++));
      } catch (InterruptedException _) {
        closed = true;
      }
    }
  }
}

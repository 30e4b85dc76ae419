package dev.penstock.connectors.session;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.core.connector.SourceConnection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A source that reads on a {@link SessionThread}. */
public final class SessionSource implements SourceConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionSource.class);
  private static final int MAX_FINISH_ATTEMPT_COUNT = 3;

  private final SessionThread thread;

  private SessionSource(SessionThread thread) {
    this.thread = thread;
  }

  /** Starts the thread. It calls {@code bodyFactory} once, so that it also loads the client. */
  public static SourceConnection open(
      Context context, SecretResolver secrets, Supplier<SessionThread.Body> bodyFactory) {
    SessionThread thread =
        new SessionThread(context.nodeId(), context.ingestor().path("source"), secrets);
    thread.start(
        new SessionThread.Body() {
          private SessionThread.@Nullable Body body;

          @Override
          public void runSession(SessionThread.Session session) throws Exception {
            if (body == null) {
              body = bodyFactory.get();
            }
            body.runSession(session);
          }
        });
    return new SessionSource(thread);
  }

  /** Runs {@code body} on a thread of its own, again if it fails, and then {@code onFinished}. */
  public static void finish(
      FinalState state, SecretResolver secrets, SessionThread.Body body, Runnable onFinished) {
    Thread.ofPlatform()
        .daemon()
        .name("penstock-connector-finish-" + state.nodeId())
        .start(() -> {
          String error =
              new SessionThread(state.nodeId(), state.source(), secrets)
                  .runAttempts(body, MAX_FINISH_ATTEMPT_COUNT);
          if (error != null) {
            LOGGER.warn(
                "Cannot acknowledge a removed source's messages: nodeId={}, cause={}",
                state.nodeId(),
                error);
          }
          onFinished.run();
        });
  }

  @Override
  public @Nullable String getError() {
    return thread.getError();
  }

  @Override
  public void close() {
    thread.close();
  }
}

package dev.penstock.connectors.session;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.core.connector.SourceConnection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A source that reads on a {@link SessionThread}. */
public final class SessionSource implements SourceConnection {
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
            getBody().runSession(session);
          }

          @Override
          public void finish(SessionThread.Session session) throws Exception {
            getBody().finish(session);
          }

          private SessionThread.Body getBody() {
            if (body == null) {
              body = bodyFactory.get();
            }
            return body;
          }
        });
    return new SessionSource(thread);
  }

  @Override
  public @Nullable String getError() {
    return thread.getError();
  }

  @Override
  public void close() {
    thread.close();
  }

  @Override
  public void finish() {
    thread.finish();
  }
}

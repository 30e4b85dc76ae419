package dev.penstock.connectors.session;

import dev.penstock.connectors.SinkType;
import dev.penstock.core.connector.SourceConnection;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A source that reads on a {@link SessionThread}. */
public final class SessionSource implements SourceConnection {

  private final SessionThread thread;

  private SessionSource(SessionThread thread) {
    this.thread = thread;
  }

  /** Starts the thread. It creates the reader, so that it also loads the client. */
  public static SourceConnection open(
      ExternalSource source, Context context, SinkType.Context server) {
    SessionThread thread =
        createThread(context.nodeId(), context.ingestor().path("source"), server);
    thread.start(
        new SessionThread.Body() {
          private SessionThread.@Nullable Body body;

          @Override
          public void runSession(SessionThread.Session session) throws Exception {
            if (body == null) {
              body = source.createReader(context);
            }
            body.runSession(session);
          }
        });
    return new SessionSource(thread);
  }

  /**
   * Starts a thread that acknowledges {@code state} until it succeeds, and then runs {@code
   * onFinished}.
   */
  public static SourceConnection finish(
      ExternalSource source, FinalState state, SinkType.Context server, Runnable onFinished) {
    SessionThread thread = createThread(state.nodeId(), state.source(), server);
    thread.start(session -> {
      source.acknowledgeAppended(state, session);
      thread.close();
      onFinished.run();
    });
    return new SessionSource(thread);
  }

  private static SessionThread createThread(
      String nodeId, JsonNode source, SinkType.Context server) {
    return new SessionThread(
        nodeId, source, server.secrets(), server.budget().createSessionBackoff(nodeId));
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

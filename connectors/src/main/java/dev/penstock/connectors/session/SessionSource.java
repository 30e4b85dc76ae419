package dev.penstock.connectors.session;

import dev.penstock.connectors.SinkType;
import dev.penstock.core.connector.SourceConnection;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A source that reads on a {@link SessionThread}. */
public final class SessionSource implements SourceConnection {

  private final SessionThread thread;
  private final AtomicBoolean hasMemoryShare = new AtomicBoolean();
  private volatile SessionThread.@Nullable Body reader;

  private SessionSource(SessionThread thread) {
    this.thread = thread;
  }

  /** Starts the thread. It creates the reader, so that it also loads the client. */
  public static SourceConnection open(
      ExternalSource source, Context context, SinkType.Context server) {
    SessionSource opened =
        new SessionSource(
            createThread(context.nodeId(), context.ingestor().path("source"), server));
    opened.hasMemoryShare.set(true);
    SourceMemory.addSources(1);
    opened.thread.start(session -> {
      SessionThread.Body body =
          Objects.requireNonNullElseGet(
              opened.reader, () -> source.createReader(context, server.secrets()));
      opened.reader = body;
      body.runSession(session);
    });
    return opened;
  }

  /**
   * Starts a thread that acknowledges {@code state} until it succeeds, and then runs {@code
   * onFinished}.
   */
  public static SourceConnection finish(
      ExternalSource source, FinalState state, SinkType.Context server, Runnable onFinished) {
    SessionThread thread = createThread(state.nodeId(), state.getSource(), server);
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
  public @Nullable String getWarning() {
    return thread.getWarning();
  }

  @Override
  public long getDuplicateCount() {
    SessionThread.Body current = reader;
    return current == null ? 0 : current.getDuplicateCount();
  }

  @Override
  public void close() {
    if (hasMemoryShare.getAndSet(false)) {
      SourceMemory.addSources(-1);
    }
    thread.close();
  }
}

package dev.penstock.server.api;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/**
 * A connector whose selector threads can write responses. Jetty would pass the connection to a pool
 * thread after each asynchronous response; here it stays on the selector thread, which saves two
 * wake-ups for each request.
 */
final class SelectorConnector extends ServerConnector {
  /** Bound while a selector thread runs a task: the connections that continue after it. */
  private static final ScopedValue<Queue<Runnable>> CONTINUATIONS = ScopedValue.newInstance();

  SelectorConnector(Server server, int selectorCount, ConnectionFactory... factories) {
    super(
        server,
        task -> dispatchTask(task, server.getThreadPool()),
        null,
        null,
        1,
        selectorCount,
        factories);
  }

  /** Returns the selector thread of the request's connection. Its tasks must not block. */
  static Executor getSelectorExecutor(Request request) {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    return (Executor) (endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint);
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) throws IOException {
    SocketChannelEndPoint endPoint = new SelectorEndPoint(channel, selector, key);
    endPoint.setIdleTimeout(getIdleTimeout());
    return endPoint;
  }

  private static void dispatchTask(Runnable task, Executor pool) {
    if (task instanceof Connection && CONTINUATIONS.isBound()) {
      CONTINUATIONS.get().add(task);
    } else {
      pool.execute(task);
    }
  }

  private static void runWithContinuations(Runnable task) {
    Queue<Runnable> continuations = new ArrayDeque<>(1);
    ScopedValue.where(CONTINUATIONS, continuations)
        .run(() -> {
          for (Runnable next = task; next != null; next = continuations.poll()) {
            next.run();
          }
        });
  }

  private final class SelectorEndPoint extends SocketChannelEndPoint implements Executor {
    private final ManagedSelector selector;

    SelectorEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key) {
      super(channel, selector, key, SelectorConnector.this.getScheduler());
      this.selector = selector;
    }

    @Override
    public void execute(Runnable task) {
      selector.submit(_ -> runWithContinuations(task));
    }
  }
}

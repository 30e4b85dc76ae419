package dev.penstock.runtime.system;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of one thread, in two epoll sets. The peers' sockets wake the thread at any time. The
 * clients' sockets, which are those of sources and sinks, wake it only while they are watched, and
 * are read only by {@link #readClients}. Confined to the thread, except for {@link #markPeer}.
 */
final class SplitIoHandler implements IoHandler {
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoHandler peers;
  private final IoHandler clients;
  private final Set<Object> peerHandles =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
  private @Nullable IoRegistration clientWatch;
  private boolean isWatchingClients;

  SplitIoHandler(ThreadAwareExecutor executor) {
    peers = EpollIoHandler.newFactory().newHandler(executor);
    clients = EpollIoHandler.newFactory().newHandler(executor);
  }

  /** Makes the next registration of {@code handle} that of a peer. */
  void markPeer(Object handle) {
    peerHandles.add(handle);
  }

  /** Sets whether a ready client ends the wait in {@link #run}. */
  void watchClients(boolean isWatching) {
    if (isWatching != isWatchingClients && clientWatch != null) {
      isWatchingClients = isWatching;
      // An epoll descriptor never has an error. With no event at all, Netty would remove it for
      // good.
      clientWatch.submit(isWatching ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR);
    }
  }

  /** Handles the ready clients without waiting, and returns their number. */
  int readClients() {
    return clients.run(NON_BLOCKING);
  }

  @Override
  public void initialize() {
    peers.initialize();
    clients.initialize();
    try {
      // An epoll descriptor is readable while its set has events. Netty has no accessor for it.
      Field field = EpollIoHandler.class.getDeclaredField("epollFd");
      field.setAccessible(true);
      clientWatch = peers.register(new ClientWatch((FileDescriptor) field.get(clients)));
    } catch (Exception e) {
      throw new IllegalStateException("Cannot watch the clients' epoll set", e);
    }
  }

  @Override
  public int run(IoHandlerContext context) {
    return peers.run(context);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return (peerHandles.remove(handle) ? peers : clients).register(handle);
  }

  @Override
  public void wakeup() {
    peers.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return peers.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    clientWatch = null;
    peers.prepareToDestroy();
    clients.prepareToDestroy();
  }

  @Override
  public void destroy() {
    peers.destroy();
    clients.destroy();
  }

  /** The clients' epoll set as a member of the peers'. Ending the wait is its only effect. */
  private record ClientWatch(FileDescriptor fd) implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {}

    @Override
    public void close() {}
  }
}

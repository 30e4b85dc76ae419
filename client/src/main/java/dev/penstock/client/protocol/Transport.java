package dev.penstock.client.protocol;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens TCP connections and listeners with the options that every Penstock endpoint uses. */
public final class Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(Transport.class);
  private static final Pattern ADDRESS_PATTERN =
      Pattern.compile("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):[0-9]{1,5}");
  private static final int MAX_CAUSE_COUNT = 4;
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** Netty's default is one, and a busy server polls only a hundred times a second. */
  private static final int MAX_ACCEPTS_PER_POLL = 32;

  private Transport() {}

  /** Creates daemon I/O threads, which start on first use. */
  public static EventLoopGroup createThreads(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  /** Runs the queued tasks of {@code threads}, closes their channels and waits for them to end. */
  public static void stopThreads(EventLoopGroup threads) {
    var termination = threads.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    for (var thread : threads) {
      if (thread.inEventLoop()) {
        return;
      }
    }
    termination.awaitUninterruptibly(5, TimeUnit.SECONDS);
  }

  /**
   * Returns a TLS context that verifies host names.
   *
   * @param trustedCertificates PEM text, or null for the JVM's trust store
   * @throws IllegalArgumentException if the text holds no valid certificate
   */
  public static SslContext createClientTls(@Nullable String trustedCertificates) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (trustedCertificates != null) {
      builder.trustManager(
          new ByteArrayInputStream(trustedCertificates.getBytes(StandardCharsets.UTF_8)));
    }
    try {
      return builder.build();
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot set up TLS: " + e.getMessage(), e);
    }
  }

  /** Queues {@code task}; returns false if the thread has stopped. */
  public static boolean tryExecute(Executor thread, Runnable task) {
    try {
      thread.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task for a stopped I/O thread", e);
      return false;
    }
  }

  /** Joins the distinct messages of {@code failure} and its causes. */
  public static String describeCauses(@Nullable Throwable failure) {
    StringBuilder text = new StringBuilder();
    Throwable cause = failure;
    for (int i = 0; cause != null && i < MAX_CAUSE_COUNT; i++, cause = cause.getCause()) {
      String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      if (text.indexOf(message) < 0) {
        text.append(text.isEmpty() ? "" : ": ").append(message);
      }
    }
    return text.toString();
  }

  /**
   * Parses {@code host:port} or {@code [host]:port} without resolving the host.
   *
   * @throws IllegalArgumentException if the text has another form
   */
  public static InetSocketAddress parseAddress(String text) {
    if (!ADDRESS_PATTERN.matcher(text).matches()) {
      throw new IllegalArgumentException("Expected host:port, found \"" + text + "\"");
    }
    int colon = text.lastIndexOf(':');
    String host = text.startsWith("[") ? text.substring(1, colon - 1) : text.substring(0, colon);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(text.substring(colon + 1)));
  }

  /**
   * Connects without blocking: a host name is resolved on another thread. {@code onFailure} runs on
   * {@code loop} if no connection is established, never before this method returns.
   */
  public static void connect(
      EventLoop loop,
      InetSocketAddress address,
      @Nullable SslContext tls,
      Consumer<String> onFailure,
      ChannelHandler... handlers) {
    String host = address.getHostString();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channelFactory(() -> isEpoll(loop) ? new EpollSocketChannel() : new NioSocketChannel())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(tls.newHandler(channel.alloc(), host, address.getPort()));
                    }
                    channel.pipeline().addLast(handlers);
                  }
                });
    Consumer<InetSocketAddress> dial =
        resolved ->
            tryExecute(
                loop,
                () -> {
                  var _ =
                      bootstrap
                          .connect(resolved)
                          .addListener(result -> {
                            if (!result.isSuccess()) {
                              HostAddresses.reportFailure(resolved);
                              // A socket that could not be created fails on another thread.
                              tryExecute(
                                  loop,
                                  () ->
                                      onFailure.accept(
                                          "Cannot connect: " + result.cause().getMessage()));
                            }
                          });
                });
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      dial.accept(new InetSocketAddress(literal, address.getPort()));
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        dial.accept(HostAddresses.resolveAddress(address));
      } catch (UnknownHostException e) {
        tryExecute(loop, () -> onFailure.accept("Cannot resolve host=" + host));
      }
    });
  }

  /**
   * Listens on {@code address} and returns the bound address. A connection is not read while its
   * peer does not read its answers.
   *
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static InetSocketAddress listen(
      EventLoopGroup threads,
      InetSocketAddress address,
      @Nullable SslContext tls,
      Supplier<? extends ChannelHandler> handlerFactory) {
    return listen(threads, address, channel -> addHandlers(channel, tls, handlerFactory.get()));
  }

  /** Sets up an accepted connection. */
  public static void addHandlers(
      Channel channel, @Nullable SslContext tls, ChannelHandler handler) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(ReadThrottle.INSTANCE, handler);
  }

  /** Like the other {@code listen}, but {@code initializer} adds all handlers of a connection. */
  public static InetSocketAddress listen(
      EventLoopGroup threads, InetSocketAddress address, Consumer<Channel> initializer) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channelFactory(() ->
                isEpoll(threads) ? new EpollServerSocketChannel() : new NioServerSocketChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, 8192)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL))
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializer.accept(channel);
                  }
                })
            .bind(
                address.isUnresolved()
                    ? new InetSocketAddress(address.getHostString(), address.getPort())
                    : address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "Cannot listen on address=%s: %s".formatted(address, bound.cause()),
          new IOException(bound.cause()));
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  /** A server passes its own loops, which use epoll on Linux. */
  private static boolean isEpoll(EventLoopGroup threads) {
    return threads instanceof IoEventLoopGroup group && group.isCompatible(EpollIoHandle.class);
  }
}

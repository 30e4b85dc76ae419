package dev.penstock.runtime.mesh;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads an accepted connection's {@link Plane}, and moves it to the thread of that plane's mesh.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A connection that fails is closed.
public final class MeshListener extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int PREAMBLE_TIMEOUT_SECONDS = 20;
  private static final Logger LOG = LoggerFactory.getLogger(MeshListener.class);

  private final List<MeshNetwork> meshes;

  /** What has arrived after the preamble. */
  private final ByteBuf received = Unpooled.buffer(0);

  private boolean hasPreamble;

  private MeshListener(List<MeshNetwork> meshes) {
    this.meshes = meshes;
  }

  /**
   * Accepts connections on the thread of the first mesh. Call it on another thread, after the
   * endpoints are open.
   */
  public static void listen(InetSocketAddress bindAddress, List<MeshNetwork> meshes)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(meshes.getFirst().loop.getNettyLoop())
            .channelFactory(() ->
                Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, MeshNetwork.RECEIVE_ALLOCATOR)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new ReadTimeoutHandler(PREAMBLE_TIMEOUT_SECONDS),
                            new MeshListener(meshes));
                  }
                })
            .bind(bindAddress)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot listen on address=" + bindAddress + ": " + bound.cause().getMessage(),
          bound.cause());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    Channel channel = context.channel();
    if (hasPreamble) {
      received.writeBytes(input);
      return;
    }
    hasPreamble = true;
    channel.config().setAutoRead(false);
    byte preamble = input.readByte();
    received.writeBytes(input);
    for (MeshNetwork mesh : meshes) {
      if (mesh.plane.getPreamble(mesh.loop.getShard().getIndex()) == preamble) {
        channel.pipeline().remove(ReadTimeoutHandler.class);
        channel.deregister().addListener(_ -> moveChannel(channel, mesh));
        return;
      }
    }
    // A peer may not know yet that this server has restarted with fewer shards.
    if (!Plane.isShardPreamble(preamble)) {
      LOG.warn(
          "Closing a peer connection from an incompatible release or another program: remote={}",
          channel.remoteAddress());
    }
    channel.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void moveChannel(Channel channel, MeshNetwork mesh) {
    if (channel.isOpen()) {
      channel.pipeline().remove(this);
      mesh.loop.getNettyLoop().markPeer(channel);
      mesh.loop
          .getNettyLoop()
          .register(channel)
          .addListener(registration -> {
            if (registration.isSuccess()) {
              mesh.acceptChannel(channel, received);
            }
          });
    }
  }
}

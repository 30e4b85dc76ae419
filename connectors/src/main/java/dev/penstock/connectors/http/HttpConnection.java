package dev.penstock.connectors.http;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.delivery.PeerAddress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection with at most one request in flight. Confined to its I/O thread. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_BODY_LENGTH = 16 << 10;
  private static final int MAX_HEADER_BYTES = 64 << 10;

  /** Gets no call after the owner has closed the connection. */
  interface Listener {
    void handleConnected();

    /** Reports that the request has left the process's memory. */
    void handleWritten();

    /**
     * Reports the final response to a request.
     *
     * @param retryAfter the header {@code Retry-After}, or null
     */
    void handleResponse(int status, String body, @Nullable String retryAfter);

    /** Reports that the connection has failed or ended, other than with a response. */
    void handleClose(String cause);
  }

  private final @Nullable SslContext tls;
  private final Listener listener;
  private final PeerAddress peer;
  private final long openNanos = System.nanoTime();
  private final StringBuilder body = new StringBuilder(0);
  private @Nullable Channel channel;
  private @Nullable String retryAfter;
  private @Nullable ChannelFuture write;

  private boolean waiting;
  private boolean keepAlive;
  private boolean closed;

  /** The final status of the response being read, or 0. */
  private int status;

  private HttpConnection(HttpTarget target, @Nullable SslContext tls, Listener listener) {
    peer = new PeerAddress(target.address());
    this.tls = tls;
    this.listener = listener;
  }

  static HttpConnection open(
      EventLoop loop, HttpTarget target, @Nullable SslContext tls, Listener listener) {
    HttpConnection connection = new HttpConnection(target, tls, listener);
    Transport.connect(
        loop,
        target.address(),
        tls,
        connection::abort,
        new HttpResponseDecoder(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
        connection);
    return connection;
  }

  @SuppressWarnings("ReferenceEquality") // New settings create a new context.
  boolean isReusable(@Nullable SslContext currentTls) {
    return !closed && tls == currentTls && !peer.checkStale();
  }

  long getAgeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openNanos);
  }

  /** Makes the next connection use the host's next address. */
  void reportFailure() {
    peer.reportFailure();
  }

  boolean isConnected() {
    return channel != null;
  }

  /** Copies the request and sends it. The connection must be established. */
  void sendRequest(String head, ByteBuffer requestBody) {
    ByteBuf bytes = ByteBufAllocator.DEFAULT.ioBuffer(head.length() + requestBody.remaining());
    bytes.writeCharSequence(head, StandardCharsets.US_ASCII);
    waiting = true;
    write =
        Objects.requireNonNull(channel)
            .writeAndFlush(bytes.writeBytes(requestBody))
            .addListener(_ -> {
              if (!closed) {
                listener.handleWritten();
              }
            });
  }

  void close() {
    boolean isUnanswered = waiting && status == 0;
    closed = true;
    waiting = false;

    if (channel != null) {
      if (isUnanswered && channel.isOpen()) {
        // The kernel would otherwise keep sending the request, and it could follow later ones.
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
      }
      var _ = channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    peer.recordConnection(channel);
    if (closed) {
      close();
    } else {
      listener.handleConnected();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (!waiting || message.decoderResult().isFailure()) {
      abort("the connection was closed or the response is not valid HTTP");
      return;
    }
    if (message instanceof HttpResponse response && response.status().code() >= 200) {
      status = response.status().code();
      retryAfter = response.headers().get(HttpHeaderNames.RETRY_AFTER);
      keepAlive = HttpUtil.isKeepAlive(response);
      boolean delimited =
          status == 204
              || HttpUtil.isContentLengthSet(response)
              || HttpUtil.isTransferEncodingChunked(response);
      if (status < 300 && !delimited) {
        abort("the body ends only with the connection");
      }
    }
    if (status != 0 && message instanceof HttpContent content) {
      body.append(content.content().toString(StandardCharsets.UTF_8));
      if (body.length() > MAX_BODY_LENGTH) {
        abort("the body is not needed");
      } else if (content instanceof LastHttpContent) {
        // After an early answer, the rest of the request would be read as the next one.
        if (!keepAlive || write == null || !write.isSuccess()) {
          close();
        }
        reportResponse();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort("the sink closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abort(Transport.describeCauses(cause));
  }

  /** Closes the connection. A status that has been received still counts. */
  private void abort(String cause) {
    if (closed) {
      return;
    }
    close();
    if (status != 0) {
      reportResponse();
    } else {
      listener.handleClose(cause);
    }
  }

  private void reportResponse() {
    int finalStatus = status;
    String text = body.toString();
    status = 0;
    body.setLength(0);
    waiting = false;
    listener.handleResponse(finalStatus, text, retryAfter);
  }
}

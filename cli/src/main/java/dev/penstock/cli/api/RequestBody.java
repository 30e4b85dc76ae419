package dev.penstock.cli.api;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The body of one attempt, whose timeout starts again whenever the connection takes more of it. */
final class RequestBody {
  private final byte[] content;
  private volatile long lastProgressNanos = System.nanoTime();

  RequestBody(byte[] content) {
    this.content = content;
  }

  BodyPublisher createPublisher() {
    return content.length == 0
        ? BodyPublishers.ofByteArray(content)
        : BodyPublishers.fromPublisher(
            BodyPublishers.ofInputStream(ProgressStream::new), content.length);
  }

  /** Returns a handler that collects the response's body, and counts each part as progress. */
  BodyHandler<byte[]> createResponseHandler() {
    return _ -> {
      ByteArrayOutputStream received = new ByteArrayOutputStream();
      return BodySubscribers.mapping(
          BodySubscribers.ofByteArrayConsumer(part -> {
            lastProgressNanos = System.nanoTime();
            part.ifPresent(received::writeBytes);
          }),
          _ -> received.toByteArray());
    };
  }

  /** Returns the response, or cancels the request after {@code timeout} without progress. */
  <T> T waitForResponse(Future<T> response, Duration timeout)
      throws IOException, InterruptedException {
    try {
      while (true) {
        long progressNanos = lastProgressNanos;
        try {
          return response.get(
              progressNanos + timeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          if (progressNanos == lastProgressNanos) {
            throw new HttpTimeoutException("request timed out");
          }
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      if (!response.isDone()) {
        response.cancel(true);
      }
    }
  }

  private final class ProgressStream extends ByteArrayInputStream {
    ProgressStream() {
      super(content);
    }

    @Override
    public synchronized int read(byte[] target, int offset, int length) {
      lastProgressNanos = System.nanoTime();
      return super.read(target, offset, length);
    }
  }
}

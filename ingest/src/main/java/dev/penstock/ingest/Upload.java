package dev.penstock.ingest;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One HTTP request while its body arrives. No method blocks. The caller makes one call at a time,
 * and always ends with {@link #close}.
 */
public interface Upload {
  /** Returns whether the request is refused, so that the rest of its body is not needed. */
  boolean isRefused();

  /** Copies the next part of the body as sent, not decompressed. */
  void addBytes(ByteBuffer bytes);

  /**
   * Submits the records. The result completes on {@code responder}, or on a worker if the body is
   * large.
   */
  CompletableFuture<IngestResponse> finish(Executor responder);

  /**
   * Releases the request's memory, after its response has been written or its connection has
   * failed. Not called while the result of {@link #finish} is incomplete.
   */
  void close();
}

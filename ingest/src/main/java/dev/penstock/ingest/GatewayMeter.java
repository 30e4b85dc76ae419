package dev.penstock.ingest;

import java.util.concurrent.atomic.LongAdder;

/** Estimates the processor time that HTTP sources' requests take on this server. Thread-safe. */
final class GatewayMeter {
  private static final long REQUEST_NANOS = 150_000;
  private static final long BYTE_NANOS = 10;

  private final LongAdder totalNanos = new LongAdder();

  void addRequest(int bodyBytes) {
    totalNanos.add(REQUEST_NANOS + bodyBytes * BYTE_NANOS);
  }

  long getTotalNanos() {
    return totalNanos.sum();
  }
}

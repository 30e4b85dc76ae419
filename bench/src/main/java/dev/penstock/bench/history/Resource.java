package dev.penstock.bench.history;

/** A quantity that must stay flat over a long run. */
public enum Resource {
  HEAP("Heap after GC, MiB", 16),
  DIRECT_MEMORY("Direct memory, MiB", 16),
  RESIDENT_MEMORY("RSS, MiB", 64),
  FILE_DESCRIPTORS("File descriptors", 32),
  THREADS("Threads", 16),
  DISK("Disk, MiB", 128),
  RETAINED_REVISIONS("Revisions not retired", 10),
  MEDIAN_LATENCY("Latency p50, ms", 2),
  TAIL_LATENCY("Latency p99, ms", 20);

  private final String title;
  private final double tolerance;

  Resource(String title, double tolerance) {
    this.title = title;
    this.tolerance = tolerance;
  }

  public String getTitle() {
    return title;
  }

  /** Returns the absolute increase that counts as noise. */
  public double getTolerance() {
    return tolerance;
  }
}

package dev.penstock.core;

/**
 * Every limit that derives from the heap's size. Each is a ceiling and not a reservation, so their
 * sum exceeds the heap.
 */
public final class HeapBudget {
  public static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** The keyed state of all primaries and standbys. */
  public static final long STATE_BYTES = HEAP_BYTES / 2;

  /** The filters and indexes of spilled state, outside the heap. */
  public static final long STATE_INDEX_BYTES = HEAP_BYTES / 4;

  public static final long LOOKUP_TABLE_BYTES = HEAP_BYTES / 3;

  /** The compiled expressions with large regular expressions or constants. */
  public static final long LARGE_EXPRESSION_BYTES = HEAP_BYTES / 8;

  /** The buffers of all Kafka and MQTT sources. */
  public static final long SOURCE_BUFFER_BYTES = HEAP_BYTES / 4;

  /** Each of the pools in which sources receive, decompress and decode large messages. */
  public static final long LARGE_MESSAGE_POOL_BYTES = HEAP_BYTES / 16;

  /**
   * The encoded requests of HTTP and native sinks, and separately those of S3 and of all other
   * sinks.
   */
  public static final long SINK_REQUEST_BYTES = HEAP_BYTES / 8;

  /** The records that S3 sinks collect until they roll. */
  public static final long ROLL_BUFFER_BYTES = HEAP_BYTES / 8;

  public static final long KAFKA_PRODUCER_BYTES = HEAP_BYTES / 8;

  /** Each of the caches of encoders and of decoders. */
  public static final long CODEC_CACHE_BYTES = HEAP_BYTES / 16;

  /** The clients of Kafka, MQTT and PostgreSQL sinks. */
  public static final long SINK_SESSION_COUNT = HEAP_BYTES / (2 << 20);

  /** The evaluations that run on workers at once, each with its intermediate values. */
  public static final int WORKER_COUNT = Math.clamp(HEAP_BYTES / (256 << 20), 2, 16);

  private HeapBudget() {}
}

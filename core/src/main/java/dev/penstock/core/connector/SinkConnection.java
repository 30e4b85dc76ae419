package dev.penstock.core.connector;

import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One emitter instance's connection to one destination. Methods are called on the event loop and
 * must neither block nor encode there. The engine bounds the unacknowledged bytes.
 */
public interface SinkConnection {
  /**
   * The property of a stored sink whose keys are fields that the emitter has lost without a
   * decision in {@code resetColumns} or {@code keepColumns}.
   */
  String FORMER_FIELDS_PROPERTY = "formerFields";

  /**
   * The property of a stored sink with {@code upsertKey} whose table has another emitter. Its keys
   * are the fields that another one lacks, so a row's {@code _id} does not tell how new they are.
   */
  String UNSHARED_FIELDS_PROPERTY = "unsharedFields";

  /** The fields that were in {@link #UNSHARED_FIELDS_PROPERTY}, which a backlog may still need. */
  String FORMER_UNSHARED_PROPERTY = "formerUnsharedFields";

  /**
   * The property of a stored sink that identifies the other emitters of its table by a row's {@code
   * _id}. For each ingestor key and last assigned suffix (or the empty string), it has an object
   * whose keys are the unshared fields that an emitter of such ids lacks or has lacked.
   */
  String ROW_WRITERS_PROPERTY = "rowWriters";

  /**
   * The property of a stored sink that lists its earlier values of {@code upsertKey}, latest first.
   */
  String FORMER_KEYS_PROPERTY = "formerUpsertKeys";

  /**
   * The property of a stored sink whose keys were in {@code resetColumns} until the emitter got
   * those fields again. A backlog from before that still resets them.
   */
  String FORMER_RESETS_PROPERTY = "formerResetColumns";

  /**
   * The property of a stored S3 sink with the unit for deliveries without a {@code timestampUnit}.
   */
  String FORMER_UNIT_PROPERTY = "formerTimestampUnit";

  /**
   * Delivers {@code delivery}, retrying until it is acknowledged or the connection is closed. A
   * record never reaches the sink before an earlier record of its partition and key. Consecutive
   * deliveries may share a request if their schema, format and headers are equal.
   */
  void send(Delivery delivery);

  /**
   * Starts to write the deliveries that were sent so far. A sink with a {@linkplain
   * Connectors#getRollAfter rollAfter} holds each delivery until then, and other sinks ignore it.
   */
  default void flush() {}

  /** Tells that the {@link Permit} of a pending delivery has been granted or cancelled. */
  void recheckPermits();

  /** Applies new credentials, timeouts or buffer sizes. The destination is unchanged. */
  void updateSettings(JsonNode sink);

  /** Returns the cause of the failure that is being retried, or null if the sink is healthy. */
  @Nullable String getError();

  /** Returns a risk or loss at the external system that does not stop the delivery, or null. */
  default @Nullable String getWarning() {
    return null;
  }

  /** Returns whether the attempt to connect ahead of the first delivery is in progress. */
  default boolean isConnecting() {
    return false;
  }

  /** Lets a connection from {@link Connectors#openSinkBeforeCommit} identify its emitter. */
  default void startSession() {}

  /** Abandons pending deliveries and releases the connection. */
  void close();

  /**
   * Records to deliver, at least one.
   *
   * @param format the emitter's {@code format}, such as {@code json}
   * @param isolateRejected whether {@code onReject} is {@code deadLetter}
   * @param onDone called once, on any thread, when each record is acknowledged or is in the list of
   *     rejected records
   * @param headers null to use those of the sink's current settings
   * @param keyFields null if they are unknown
   * @param isCorrection whether the records are replayed or reprocessed, and so supersede those
   *     with their ids
   * @param hasPendingOriginals null unless the records are replayed. Tells, on any thread, whether
   *     the emitter may still deliver them under an earlier revision's logic
   * @param replayEndNumber a replay without state also delivers its partition's later records below
   *     this number. 0 for dead letters, or {@link #REBUILT_STATE}
   * @param timestampUnit that of Parquet in the records' revision; null to use that of the sink
   */
  record Delivery(
      Records records,
      String format,
      boolean isolateRejected,
      Consumer<List<RecordFailure>> onDone,
      Permit permit,
      @Nullable Headers headers,
      @Nullable KeyFields keyFields,
      boolean isCorrection,
      @Nullable BooleanSupplier hasPendingOriginals,
      long replayEndNumber,
      @Nullable String timestampUnit) {
    /** The records are outputs of a rebuilt state, whose ids can differ from the originals'. */
    public static final long REBUILT_STATE = -1;

    public Delivery(
        Records records,
        String format,
        boolean isolateRejected,
        Consumer<List<RecordFailure>> onDone,
        Permit permit,
        @Nullable Headers headers,
        @Nullable KeyFields keyFields,
        boolean isCorrection) {
      this(
          records,
          format,
          isolateRejected,
          onDone,
          permit,
          headers,
          keyFields,
          isCorrection,
          null,
          0,
          null);
    }

    public Delivery(
        Records records,
        String format,
        boolean isolateRejected,
        Consumer<List<RecordFailure>> onDone,
        Permit permit) {
      this(records, format, isolateRejected, onDone, permit, null, null, false);
    }

    public Delivery(
        Records records,
        String format,
        boolean isolateRejected,
        Consumer<List<RecordFailure>> onDone) {
      this(records, format, isolateRejected, onDone, Permit.UNCONDITIONAL);
    }

    public Delivery asReplay(BooleanSupplier pendingCheck, long endNumber) {
      return new Delivery(
          records,
          format,
          isolateRejected,
          onDone,
          permit,
          headers,
          keyFields,
          isCorrection,
          pendingCheck,
          endNumber,
          timestampUnit);
    }
  }

  /** The HTTP headers that the records' revision sends to {@code url}; null for a secret. */
  record Headers(String url, JsonNode valuesByName) {
    /** The property of a stored sink that has the headers for deliveries without their own. */
    public static final String FORMER_PROPERTY = "formerHeaders";
  }

  /**
   * Decides whether the rows of a delivery may join a request, which includes a retry. While they
   * may not, the rows of other permits pass them. Thread-safe.
   */
  interface Permit {
    Permit UNCONDITIONAL = () -> true;

    boolean isGranted();

    /** Returns whether the delivery is abandoned, so that the permit is never granted again. */
    default boolean isCancelled() {
      return false;
    }
  }
}

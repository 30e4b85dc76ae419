package dev.penstock.engine.entry;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.Origin;
import dev.penstock.protocol.RecordCodec;
import dev.penstock.slice.Barrier;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a log entry's payload: a prefix, a stream section that consumers read, and state
 * updates that only replicas read. {@code docs/storage.md} lists the fields.
 */
public final class EntryFormat {
  public static final byte[] NO_BYTES = new byte[0];

  private static final byte VERSION = 2;

  /** Its marks add {@link Mark#revisions}. */
  private static final byte JUNCTION_STREAM_VERSION = 3;

  /** Its marks add {@link Mark#heldTimes}, which is not empty. */
  private static final byte HELD_TIMES_VERSION = 4;

  /** As {@link #VERSION}, with {@link HeldTimes#UNKNOWN}: the partition has delayed shares. */
  private static final byte DELAYED_SHARES_VERSION = 5;

  /** Added to the version if {@link Origin#clockStepNanos} follows the prefix. */
  private static final int CLOCK_STEP_FLAG = 0x40;

  private static final int REVISION_RANGE_BYTES = 2 * Long.BYTES;

  /** Its marks lack {@link Mark#skippedNumberCount}. It is only read. */
  private static final byte DENSE_NUMBERS_VERSION = 1;

  private static final int GENERATION_INDEX = 1;
  private static final int PARTITION_INDEX = 9;
  private static final int UPDATES_START_INDEX = 17;
  private static final int PREFIX_BYTES = 21;
  private static final int BARRIER_LENGTH_INDEX = PREFIX_BYTES + 9 * Long.BYTES;

  private static final int HELD_LENGTH_INDEX = BARRIER_LENGTH_INDEX + REVISION_RANGE_BYTES;

  /** The size of a stream entry with no barrier, records or updates. */
  public static final int HEADER_BYTES = BARRIER_LENGTH_INDEX + Integer.BYTES;

  private static final RecordCodec<Updates> UPDATES = RecordCodec.of(Updates.class);
  private static final RecordCodec<Barrier> BARRIERS = RecordCodec.of(Barrier.class);

  private static final RecordCodec<HeldTimes> HELD_TIMES = RecordCodec.of(HeldTimes.class);

  private record Updates(List<StateUpdate> updates) {}

  private EntryFormat() {}

  /** Encodes an entry that has only state updates. */
  public static byte[] encode(long generation, List<StateUpdate> updates) {
    byte[] updateBytes = encodeUpdates(updates);
    return allocate(VERSION, generation, 0, PREFIX_BYTES, updateBytes).put(updateBytes).array();
  }

  /** Encodes a stream entry. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
  public static byte[] encode(
      long generation,
      StreamHeader header,
      @Nullable Barrier barrier,
      EntryBody body,
      List<StateUpdate> updates) {
    byte[] barrierBytes = barrier == null ? NO_BYTES : BARRIERS.encode(barrier);
    byte[] updateBytes = encodeUpdates(updates);
    Mark mark = header.mark();
    RevisionRange revisions = mark.revisions();
    boolean hasHeldTimes = revisions != null && !mark.getHeldTimes().isEmpty();
    byte[] heldBytes = hasHeldTimes ? HELD_TIMES.encode(mark.getHeldTimes()) : NO_BYTES;
    long clockStepNanos = header.origin().clockStepNanos();
    int updatesStart =
        HEADER_BYTES
            + (clockStepNanos == 0 ? 0 : Long.BYTES)
            + (hasHeldTimes ? Integer.BYTES + heldBytes.length : 0)
            + (revisions == null ? 0 : REVISION_RANGE_BYTES)
            + barrierBytes.length
            + body.getSizeBytes();
    ByteBuffer output =
        allocate(
            (byte) (selectVersion(mark) | (clockStepNanos == 0 ? 0 : CLOCK_STEP_FLAG)),
            generation,
            header.origin().partitionId(),
            updatesStart,
            updateBytes);
    if (clockStepNanos != 0) {
      output.putLong(clockStepNanos);
    }
    output
        .putLong(header.origin().firstRecordNumber())
        .putLong(header.origin().revision())
        .putLong(header.previousPosition())
        .putLong(mark.position())
        .putLong(mark.nextOffset())
        .putLong(mark.nextRecordNumber())
        .putLong(mark.byteCount())
        .putLong(mark.ingestTimeNanos())
        .putLong(mark.skippedNumberCount());
    if (revisions != null) {
      output.putLong(revisions.oldestHeldRevision()).putLong(revisions.barrierRevision());
    }
    if (hasHeldTimes) {
      output.putInt(heldBytes.length).put(heldBytes);
    }
    return output
        .putInt(barrierBytes.length)
        .put(barrierBytes)
        .put(body.prefix())
        .put(body.rows())
        .put(updateBytes)
        .array();
  }

  /** Returns the generation of the primary that wrote the entry; 0 for the log's own entries. */
  public static long readGeneration(byte[] payload) {
    return payload.length == 0 ? 0 : wrap(payload).getLong(GENERATION_INDEX);
  }

  /** Returns the partition of a stream entry, and 0 for any other entry. */
  public static long readPartitionId(byte[] payload) {
    return payload.length == 0 ? 0 : wrap(payload).getLong(PARTITION_INDEX);
  }

  public static StreamHeader readHeader(byte[] payload) {
    ByteBuffer input = wrap(payload).position(PREFIX_BYTES);
    long clockStepNanos = getClockStepBytes(payload) == 0 ? 0 : input.getLong();
    long firstRecordNumber = input.getLong();
    long revision = input.getLong();
    long previousPosition = input.getLong();
    Mark mark =
        new Mark(
            input.getLong(),
            input.getLong(),
            input.getLong(),
            input.getLong(),
            input.getLong(),
            readVersion(payload) == DENSE_NUMBERS_VERSION ? 0 : input.getLong(),
            isInJunctionStream(payload)
                ? new RevisionRange(input.getLong(), input.getLong())
                : null,
            switch (readVersion(payload)) {
              case HELD_TIMES_VERSION -> readHeldTimes(input);
              case DELAYED_SHARES_VERSION -> HeldTimes.UNKNOWN;
              default -> HeldTimes.NONE;
            });
    Origin origin =
        new Origin(
            input.getLong(PARTITION_INDEX),
            firstRecordNumber,
            revision,
            mark.ingestTimeNanos(),
            clockStepNanos);
    return new StreamHeader(origin, previousPosition, mark);
  }

  private static HeldTimes readHeldTimes(ByteBuffer input) {
    int length = input.getInt();
    return HELD_TIMES.decode(input.slice(input.position(), length));
  }

  public static @Nullable Barrier readBarrier(byte[] payload) {
    ByteBuffer input = wrap(payload).position(getBarrierLengthIndex(payload));
    int length = input.getInt();
    return length == 0 ? null : BARRIERS.decode(input.slice(input.position(), length));
  }

  /** Returns a view of a stream entry's {@link EntryBody}. */
  public static ByteBuffer readBody(byte[] payload) {
    ByteBuffer input = wrap(payload);
    int lengthIndex = getBarrierLengthIndex(payload);
    int start = lengthIndex + Integer.BYTES + input.getInt(lengthIndex);
    return input.slice(start, input.getInt(UPDATES_START_INDEX) - start);
  }

  public static List<StateUpdate> readUpdates(byte[] payload) {
    if (payload.length == 0) {
      return List.of();
    }
    ByteBuffer input = wrap(payload);
    input.position(input.getInt(UPDATES_START_INDEX));
    return input.hasRemaining() ? UPDATES.decode(input).updates() : List.of();
  }

  /** Returns a stream entry without its state updates, unless the copy would save too little. */
  public static byte[] removeUpdates(byte[] payload) {
    int updatesStart = wrap(payload).getInt(UPDATES_START_INDEX);
    return updatesStart < payload.length - payload.length / 16
        ? Arrays.copyOf(payload, updatesStart)
        : payload;
  }

  /** Returns whether the slices of a partition entry leave a position for each of their records. */
  public static boolean hasRecordPositions(byte[] payload) {
    return readVersion(payload) != DENSE_NUMBERS_VERSION;
  }

  static boolean isInJunctionStream(byte[] payload) {
    return readVersion(payload) == JUNCTION_STREAM_VERSION
        || readVersion(payload) == HELD_TIMES_VERSION;
  }

  private static byte selectVersion(Mark mark) {
    if (mark.revisions() == null) {
      return mark.getHeldTimes().isEmpty() ? VERSION : DELAYED_SHARES_VERSION;
    }
    return mark.getHeldTimes().isEmpty() ? JUNCTION_STREAM_VERSION : HELD_TIMES_VERSION;
  }

  private static int getBarrierLengthIndex(byte[] payload) {
    int stepBytes = getClockStepBytes(payload);
    return stepBytes
        + switch (readVersion(payload)) {
          case DENSE_NUMBERS_VERSION -> BARRIER_LENGTH_INDEX - Long.BYTES;
          case JUNCTION_STREAM_VERSION -> BARRIER_LENGTH_INDEX + REVISION_RANGE_BYTES;
          case HELD_TIMES_VERSION ->
              HELD_LENGTH_INDEX
                  + Integer.BYTES
                  + wrap(payload).getInt(stepBytes + HELD_LENGTH_INDEX);
          default -> BARRIER_LENGTH_INDEX;
        };
  }

  private static int readVersion(byte[] payload) {
    return payload[0] & ~CLOCK_STEP_FLAG;
  }

  private static int getClockStepBytes(byte[] payload) {
    return (payload[0] & CLOCK_STEP_FLAG) == 0 ? 0 : Long.BYTES;
  }

  private static byte[] encodeUpdates(List<StateUpdate> updates) {
    return updates.isEmpty() ? NO_BYTES : UPDATES.encode(new Updates(updates));
  }

  private static ByteBuffer allocate(
      byte version, long generation, long partitionId, int updatesStart, byte[] updateBytes) {
    return ByteBuffer.allocate(updatesStart + updateBytes.length)
        .put(version)
        .putLong(generation)
        .putLong(partitionId)
        .putInt(updatesStart);
  }

  private static ByteBuffer wrap(byte[] payload) {
    if (readVersion(payload) < DENSE_NUMBERS_VERSION
        || readVersion(payload) > DELAYED_SHARES_VERSION) {
      throw new IllegalStateException(
          "Unknown log entry format: version="
              + payload[0]
              + ", supportedVersion="
              + DELAYED_SHARES_VERSION);
    }
    return ByteBuffer.wrap(payload);
  }
}

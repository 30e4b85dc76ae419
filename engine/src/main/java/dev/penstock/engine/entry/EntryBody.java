package dev.penstock.engine.entry;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.operator.Junction;
import dev.penstock.protocol.RecordCodec;
import dev.penstock.slice.Barrier;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The encoded records of a stream entry, in two arrays so that the rows are copied only once. */
public record EntryBody(byte[] prefix, byte[] rows) {
  public static final EntryBody EMPTY = new EntryBody(EntryFormat.NO_BYTES, EntryFormat.NO_BYTES);

  private static final byte PARTITION_TAG = 1;
  private static final byte NODE_TAG = 2;

  /** As {@link #NODE_TAG}, where a discard has dropped records. The rows can be absent. */
  private static final byte GAP_TAG = 3;

  /** As {@link #GAP_TAG}, with the latest ingest time of the dropped records before the routes. */
  private static final byte TIMED_GAP_TAG = 4;

  private static final int CONTENT_POSITION = 1 + Integer.BYTES;

  private static final RecordCodec<Barrier.IngestorLogic> LOGIC =
      RecordCodec.of(Barrier.IngestorLogic.class);

  /** Returns the prefix of every body that a partition writes under {@code logic}. */
  public static byte[] encodePartitionPrefix(Barrier.IngestorLogic logic) {
    return encodePrefix(
        PARTITION_TAG, LOGIC.encode(new Barrier.IngestorLogic(logic.schema(), logic.keyField())));
  }

  /** Encodes a partition's records. */
  public static EntryBody encode(byte[] partitionPrefix, Batch batch) {
    return batch.rowCount() == 0 ? EMPTY : new EntryBody(partitionPrefix, BatchCodec.encode(batch));
  }

  /** Encodes a partition's records, which skip the numbers at {@code skippedIndexes}. */
  public static EntryBody encode(
      Barrier.IngestorLogic logic, Origin origin, Batch batch, BitSet skippedIndexes) {
    if (skippedIndexes.previousSetBit(batch.rowCount() - 1) < 0) {
      return encode(encodePartitionPrefix(logic), batch);
    }
    int[] originRows =
        IntStream.iterate(
                skippedIndexes.nextClearBit(0), index -> skippedIndexes.nextClearBit(index + 1))
            .limit(batch.rowCount())
            .toArray();
    Column keys = batch.columns().get(logic.schema().indexOf(logic.keyField()));
    return encode(
        new Junction.Output(new Records(origin, batch, originRows, keys, null), null, List.of()));
  }

  /** Encodes the output of a node that owns a log. */
  public static EntryBody encode(Junction.@Nullable Output output) {
    if (output == null || output.records().getRowCount() == 0) {
      return EMPTY;
    }
    byte[] routes =
        output.routes() == null
            ? EntryFormat.NO_BYTES
            : Arrays.copyOf(output.routes(), output.records().getRowCount());
    return new EntryBody(
        encodePrefix(NODE_TAG, routes), BatchCodec.encodeRecords(output.records()));
  }

  /** Returns whether a discard has dropped records of the entry, or just before it. */
  public static boolean marksGap(byte[] payload) {
    ByteBuffer body = EntryFormat.readBody(payload);
    byte tag = body.hasRemaining() ? body.get() : 0;
    return tag == GAP_TAG || tag == TIMED_GAP_TAG;
  }

  /** Returns the argument of {@link #withGap}, or 0 if the entry has none. */
  public static long readGapNanos(byte[] payload) {
    ByteBuffer body = EntryFormat.readBody(payload);
    return body.hasRemaining() && body.get() == TIMED_GAP_TAG
        ? body.getLong(body.position() + Integer.BYTES)
        : 0;
  }

  /**
   * Returns this output of a node such that {@link #marksGap} is true.
   *
   * @param gapNanos the latest ingest time of the dropped records, if that can follow the entry's
   */
  public EntryBody withGap(long gapNanos) {
    byte[] routes =
        Arrays.copyOfRange(prefix, Math.min(CONTENT_POSITION, prefix.length), prefix.length);
    return new EntryBody(
        encodePrefix(TIMED_GAP_TAG, Bytes.concat(Longs.toByteArray(gapNanos), routes)), rows);
  }

  public int getSizeBytes() {
    return prefix.length + rows.length;
  }

  private static byte[] encodePrefix(byte tag, byte[] content) {
    return ByteBuffer.allocate(CONTENT_POSITION + content.length)
        .put(tag)
        .putInt(content.length)
        .put(content)
        .array();
  }

  /** Decodes the bodies of one stream, reusing the schema while it is unchanged. */
  public static final class Decoder {
    private byte[] logicBytes = EntryFormat.NO_BYTES;
    private Barrier.@Nullable IngestorLogic logic;

    /** Returns the entry's records, or null if it has none. */
    public Junction.@Nullable Output decode(byte[] payload, Origin origin) {
      ByteBuffer body = EntryFormat.readBody(payload);
      if (!body.hasRemaining()) {
        return null;
      }
      byte tag = body.get();
      int skippedBytes = tag == TIMED_GAP_TAG ? Long.BYTES : 0;
      byte[] content = new byte[body.getInt() - skippedBytes];
      body.position(body.position() + skippedBytes).get(content);
      if (!body.hasRemaining()) {
        return null;
      }
      if (tag != PARTITION_TAG) {
        byte[] rows = new byte[body.remaining()];
        body.get(rows);
        Records records = BatchCodec.decodeRecords(rows);
        // A junction encodes the rows of its own stream before they have their record numbers.
        return new Junction.Output(
            EntryFormat.isInJunctionStream(payload) ? records.withOrigin(origin) : records,
            content.length == 0 ? null : content,
            List.of());
      }
      if (logic == null || !Arrays.equals(content, logicBytes)) {
        logic = LOGIC.decode(content);
        logicBytes = content;
      }
      Batch batch = BatchCodec.decode(logic.schema(), body.slice());
      Column keys = batch.columns().get(logic.schema().indexOf(logic.keyField()));
      return new Junction.Output(Records.of(origin, batch, keys), null, List.of());
    }
  }
}

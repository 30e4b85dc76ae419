package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shared part of JSON and CSV, which both write constant text before each value. It gives each
 * row of a tile a slot that is large enough, appends to all slots column by column, and then closes
 * the gaps. The loops have no type dispatch, and no iteration waits for the previous one's length.
 */
abstract class DelimitedEncoder implements Encoder {
  /** The most bytes that one byte of a string becomes. */
  static final int MAX_ESCAPE_LENGTH = 6;

  private static final int TILE_ROW_COUNT = 64;
  private static final int MAX_TILE_LENGTH = 1 << 18;

  private final FieldType[] types;
  private final Literal[] prefixes;
  private final Syntax syntax;
  private final Literal nullText;
  private final Literal rowStart;
  private final Literal rowEnd;
  private final int maxFixedRowLength;

  /** Shared without synchronization: it is immutable, and is verified before each use. */
  private @Nullable IdentityText recentIdentityText;

  private record IdentityText(
      long partitionId, long revision, Literal idPrefix, Literal revisionText) {}

  /**
   * The constant text of a format.
   *
   * @param beforeId what starts a row, up to the value of its _id
   * @param beforeRevision what lies between the values of _id and _revision
   * @param quoteLength 1 if timestamps, bytes and non-finite doubles are in quotes, or 0
   */
  record Syntax(
      String rowStart,
      String beforeId,
      String beforeRevision,
      String nullText,
      String rowEnd,
      int quoteLength) {}

  /** Constant text, which is written in whole words. */
  private static final class Literal {
    private final byte[] bytes;
    private final long firstWord;
    private final long secondWord;

    Literal(String text) {
      bytes = text.getBytes(StandardCharsets.UTF_8);
      firstWord = Bytes.getPaddedLong(bytes, 0);
      secondWord = Bytes.getPaddedLong(bytes, Long.BYTES);
    }

    int write(byte[] target, int start) {
      Bytes.putLong(target, start, firstWord);
      Bytes.putLong(target, start + Long.BYTES, secondWord);
      if (bytes.length > 2 * Long.BYTES) {
        System.arraycopy(bytes, 0, target, start, bytes.length);
      }
      return start + bytes.length;
    }
  }

  /** Creates an encoder; {@code labeler} returns the text between a comma and a field's value. */
  DelimitedEncoder(Schema schema, Syntax syntax, Function<String, String> labeler) {
    this.syntax = syntax;
    nullText = new Literal(syntax.nullText());
    rowStart = new Literal(syntax.rowStart());
    rowEnd = new Literal(syntax.rowEnd());
    types = new FieldType[schema.size()];
    prefixes = new Literal[schema.size()];
    int length = 4 * ValueWriter.MAX_LENGTH;
    for (int i = 0; i < types.length; i++) {
      types[i] = schema.getField(i).type();
      prefixes[i] = new Literal((i == 0 ? "" : ",") + labeler.apply(schema.getField(i).name()));
      length += prefixes[i].bytes.length + ValueWriter.MAX_LENGTH;
    }
    maxFixedRowLength = length;
  }

  /**
   * Writes {@code data[start..end)} as a string at {@code position} and returns the index after it.
   * {@code target} has room for {@link #MAX_ESCAPE_LENGTH} times its length and for {@link
   * ValueWriter#MAX_LENGTH} bytes.
   */
  abstract int writeString(byte[] data, int start, int end, byte[] target, int position);

  @Override
  public void encodeBody(List<Records> parts, OutputBuffer output) {
    for (Records part : parts) {
      writeRecords(part, 0, part.getRowCount(), output);
    }
  }

  @Override
  public void encodeBatch(Batch batch, OutputBuffer output) {
    writeRows(batch, 0, batch.rowCount(), output);
  }

  final void writeRows(Batch batch, int startRow, int endRow, OutputBuffer output) {
    Tile tile = new Tile(batch, null, startRow, endRow, output);
    while (tile.reserveNextRows()) {
      tile.appendLiteral(rowStart);
      tile.finishRows();
    }
  }

  final void writeRecords(Records records, int startRow, int endRow, OutputBuffer output) {
    Tile tile = new Tile(records.batch(), records.suffixes(), startRow, endRow, output);
    while (tile.reserveNextRows()) {
      if (records.provenance() == null) {
        tile.appendSharedIdentity(records);
      } else {
        tile.appendRowIdentities(records);
      }
      tile.finishRows();
      output.drainContent();
    }
  }

  private IdentityText getIdentityText(long partitionId, long revision) {
    IdentityText text = recentIdentityText;
    if (text == null || text.partitionId != partitionId || text.revision != revision) {
      String quote = syntax.quoteLength() == 0 ? "" : "\"";
      text =
          new IdentityText(
              partitionId,
              revision,
              new Literal(syntax.beforeId() + quote + Origin.getIdPrefix(partitionId)),
              new Literal(syntax.beforeRevision() + revision + (types.length == 0 ? "" : ",")));
      recentIdentityText = text;
    }
    return text;
  }

  /** A window of consecutive rows that moves through a batch. */
  private final class Tile { private byte[] idBuffer = new byte[0];
    private final Batch batch;
    private final @Nullable BytesColumn suffixes;
    private final int endRow;
    private final OutputBuffer output;
    private final ValueWriter timestamps = new ValueWriter();
    private final int[] starts;
    private final int[] ends;
    private int firstRow;
    private int count;

    Tile(
        Batch batch,
        @Nullable BytesColumn suffixes,
        int startRow,
        int endRow,
        OutputBuffer output) {
      this.batch = batch;
      this.suffixes = suffixes;
      this.endRow = endRow;
      this.output = output;
      firstRow = startRow;
      starts = new int[Math.min(TILE_ROW_COUNT, endRow - startRow)];
      ends = new int[starts.length];
    }

    /** Moves to the next rows and reserves their slots, or returns false if there are none. */
    boolean reserveNextRows() {
      firstRow += count;
      count = Math.min(starts.length, endRow - firstRow);
      Arrays.fill(ends, 0);
      for (Column column : batch.columns()) {
        addLengths(column);
      }
      addLengths(suffixes);
      long length = 0;
      for (int i = 0; i < count; i++) {
        starts[i] = output.size() + (int) length;
        length += maxFixedRowLength + (long) MAX_ESCAPE_LENGTH * ends[i];
        ends[i] = starts[i];
        count = length > MAX_TILE_LENGTH ? i + 1 : count;
      }
      output.reserve(length);
      return count > 0;
    }

    private void addLengths(@Nullable Column column) {
      if (column instanceof BytesColumn bytes) {
        for (int i = 0; i < count; i++) {
          ends[i] += bytes.getLength(firstRow + i);
        }
      }
    }

    void appendLiteral(Literal literal) {
      byte[] target = output.getArray();
      for (int i = 0; i < count; i++) {
        ends[i] = literal.write(target, ends[i]);
      }
    }

    /** Appends the ids and the revision of rows that have no provenance. */
    void appendSharedIdentity(Records records) {
      byte[] target = output.getArray();
      Origin origin = records.origin();
      IdentityText identity = getIdentityText(origin.partitionId(), origin.revision());
      int[] originRows = records.originRows();
      for (int i = 0; i < count; i++) {
        appendId(
            i,
            identity.idPrefix,
            origin.firstRecordNumber() + originRows[firstRow + i],
            target);
      }
      appendLiteral(identity.revisionText);
    }

    void appendRowIdentities(Records records) {
      byte[] target = output.getArray();
      for (int i = 0, row = firstRow; i < count; i++, row++) {
        IdentityText identity =
            getIdentityText(records.getPartitionId(row), records.getRevision(row));
        appendId( i, identity.idPrefix, records.getRecordNumber(row), target);
        ends[i] = identity.revisionText.write(target, ends[i]);
      }
    }

    private void appendId( int index, Literal idPrefix, long recordNumber, byte[] target) {
      int position = idPrefix.write(target, ends[index]);
      int numberEnd = ValueWriter.writeInt(recordNumber, target, position);
ends[index] = writeQuote(target, numberEnd);
      if (suffixes != null && suffixes.getLength(firstRow + index) > 0) {
        // A suffix may need escapes or quotes, so the whole id is written again as a string.
        int start = starts[index] + syntax.beforeId().length();
int quoteLength = ends[index] - numberEnd;
int baseLength = numberEnd - start - quoteLength;
int suffixLength = suffixes.getLength(firstRow + index);
if (idBuffer.length < baseLength + suffixLength) { idBuffer = new byte[2 * (baseLength + suffixLength)]; }
System.arraycopy(target, start + quoteLength, idBuffer, 0, baseLength);
System.arraycopy(suffixes.data(), suffixes.offsets()[firstRow + index], idBuffer, baseLength, suffixLength);
ends[index] = writeString(idBuffer, 0, baseLength + suffixLength, target, start);
      }
    }

    /** Appends the fields and the row ends, and publishes the rows without gaps. */
    void finishRows() {
      byte[] target = output.getArray();
      for (int field = 0; field < types.length; field++) {
        Column column = batch.columns().get(field);
        switch (types[field]) {
          case STRING -> appendStrings(prefixes[field], (BytesColumn) column, target);
          case BYTES -> appendBytes(prefixes[field], (BytesColumn) column, target);
          case DOUBLE -> appendDoubles(prefixes[field], (LongColumn) column, target);
          case TIMESTAMP -> appendTimestamps(prefixes[field], (LongColumn) column, target);
          case INT -> appendInts(prefixes[field], (LongColumn) column, target);
          case BOOL -> appendBools(prefixes[field], (LongColumn) column, target);
        }
      }
      int position = output.size();
      for (int i = 0; i < count; i++) {
        int length = rowEnd.write(target, ends[i]) - starts[i];
        System.arraycopy(target, starts[i], target, position, length);
        position += length;
      }
      output.setSize(position);
    }

    private void appendStrings(Literal prefix, BytesColumn column, byte[] target) {
      int[] offsets = column.offsets();
      for (int i = 0, row = firstRow; i < count; i++, row++) {
        int position = prefix.write(target, ends[i]);
        ends[i] =
            column.isNull(row)
                ? nullText.write(target, position)
                : writeString(column.data(), offsets[row], offsets[row + 1], target, position);
      }
    }

    private void appendBytes(Literal prefix, BytesColumn column, byte[] target) {
      int[] offsets = column.offsets();
      for (int i = 0, row = firstRow; i < count; i++, row++) {
        int position = prefix.write(target, ends[i]);
        byte[] text =
            Base64.getEncoder()
                .encode(Arrays.copyOfRange(column.data(), offsets[row], offsets[row + 1]));
        ends[i] =
            column.isNull(row)
                ? nullText.write(target, position)
                : writeString(text, 0, text.length, target, position);
      }
    }

    private void appendDoubles(Literal prefix, LongColumn column, byte[] target) {
      for (int i = 0, row = firstRow; i < count; i++, row++) {
        int position = prefix.write(target, ends[i]);
        long bits = column.values()[row];
        if (column.isNull(row)) {
          ends[i] = nullText.write(target, position);
        } else if (Double.isFinite(Double.longBitsToDouble(bits))) {
          ends[i] = ValueWriter.writeDouble(bits, target, position);
        } else {
          ends[i] =
              writeQuote(
                  target, ValueWriter.writeDouble(bits, target, writeQuote(target, position)));
        }
      }
    }

    private void appendTimestamps(Literal prefix, LongColumn column, byte[] target) {
      for (int i = 0, row = firstRow; i < count; i++, row++) {
        int position = prefix.write(target, ends[i]);
        ends[i] =
            column.isNull(row)
                ? nullText.write(target, position)
                : writeQuote(
                    target,
                    timestamps.writeTimestamp(
                        column.values()[row], target, writeQuote(target, position)));
      }
    }

    private void appendInts(Literal prefix, LongColumn column, byte[] target) {
      for (int i = 0, row = firstRow; i < count; i++, row++) {
        int position = prefix.write(target, ends[i]);
        ends[i] =
            column.isNull(row)
                ? nullText.write(target, position)
                : ValueWriter.writeInt(column.values()[row], target, position);
      }
    }

    private void appendBools(Literal prefix, LongColumn column, byte[] target) {
      for (int i = 0, row = firstRow; i < count; i++, row++) {
        int position = prefix.write(target, ends[i]);
        ends[i] =
            column.isNull(row)
                ? nullText.write(target, position)
                : ValueWriter.writeBool(column.values()[row], target, position);
      }
    }

    private int writeQuote(byte[] target, int position) {
      target[position] = '"';
      return position + syntax.quoteLength();
    }
  }
}

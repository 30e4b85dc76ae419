package dev.penstock.core.format;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Decodes the rows of one CSV input. What a row means never depends on the rows after it. */
final class CsvDecoder implements StreamDecoder {
  private final TargetSchema target;
  private final AtomicReference<@Nullable CsvHeader> recentHeader;
  private @Nullable CsvRecordReader reader;

  /** The input up to the end of its header. */
  private byte[] preamble = {};

  /**
   * Creates a decoder; {@code recentHeader} spares bodies with one header from matching it again.
   */
  CsvDecoder(TargetSchema target, AtomicReference<@Nullable CsvHeader> recentHeader) {
    this.target = target;
    this.recentHeader = recentHeader;
  }

  @Override
  public Chunk decode(byte[] data, int offset, int length, boolean last) {
    int limit = offset + length;
    BatchBuilder builder = new BatchBuilder(target.getSchema(), length);
    int position = offset;
    if (reader == null) {
      Bytes.refuseUtf16(data, offset, limit);
      CsvHeader.Location location =
          findHeader(data, Bytes.skipByteOrderMark(data, offset, limit), limit, last);
      if (location == null) {
        return new Chunk(builder.build(), last ? length : 0);
      }
      reader = new CsvRecordReader(target, location.header());
      position = location.end();
      preamble = Arrays.copyOfRange(data, offset, position);
    }
    position = reader.readRows(data, position, limit, last, builder);
    return new Chunk(builder.build(), position - offset);
  }

  private CsvHeader.@Nullable Location findHeader(byte[] data, int start, int limit, boolean last) {
    CsvHeader recent = recentHeader.get();
    if (recent != null && Bytes.startsWith(data, start, limit, recent.bytes())) {
      return new CsvHeader.Location(recent, start + recent.bytes().length);
    }
    CsvHeader.Location location = CsvHeader.find(target, data, start, limit, last);
    if (location != null && location.header().line() == 1 && data[location.end() - 1] == '\n') {
      recentHeader.set(location.header());
    }
    return location;
  }

  private record CsvPosition(byte[] preamble, CsvRecordReader.@Nullable Progress progress)
      implements Position {}

  @Override
  public Position getPosition() {
    return new CsvPosition(preamble, reader == null ? null : reader.getProgress());
  }

  @Override
  public void restorePosition(Position position) {
    CsvPosition saved = (CsvPosition) position;
    if (saved.progress != null) {
      var _ = decode(saved.preamble, 0, saved.preamble.length, true);
      Objects.requireNonNull(reader).restoreProgress(saved.progress);
    }
  }
}

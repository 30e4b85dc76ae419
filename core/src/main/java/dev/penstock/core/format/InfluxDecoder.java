package dev.penstock.core.format;

import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes line protocol. Tags and fields are matched to the schema by name. */
final class InfluxDecoder implements StreamDecoder {
  private static final Set<String> BOOLEANS = Set.of("t", "true", "f", "false");
  private static final int END_OF_INPUT = -1;
  private static final int EPOCH_NANOS_LENGTH = 19;

  private enum Kind {
    TAG,
    QUOTED,
    BARE
  }

  private record Pair(String name, String text, Kind kind) {}

  private record Line(String measurement, List<Pair> pairs, String timestamp) {}

  private final TargetSchema target;
  private final int timeField;
  private final int measurementField;
  private final OutputBuffer token = new OutputBuffer(64);
  private byte[] data = {};
  private int position;
  private int limit;
  private long line = 1;

  InfluxDecoder(TargetSchema target) {
    this.target = target;
    timeField = InfluxFormat.findTimeField(target.getSchema());
    measurementField = InfluxFormat.findMeasurementField(target.getSchema());
  }

  @Override
  public Chunk decode(byte[] input, int offset, int length, boolean last) {
    data = input;
    limit = offset + length;
    BatchBuilder builder = new BatchBuilder(target.getSchema(), length);
    int start = offset;
    if (line == 1) {
      Bytes.refuseUtf16(data, start, limit);
    }
    while (start < limit) {
      position = line == 1 ? Bytes.skipByteOrderMark(data, start, limit) : start;
      Line parsed = null;
      String error = null;
      try {
        parsed = readLine();
      } catch (InvalidValueException e) {
        error = e.getReason();
      }
      if (position == limit && !last) {
        break;
      }
      if (error != null || !Bytes.isUtf8(data, start, position)) {
        throw FormatException.forLine(line, Objects.requireNonNullElse(error, "invalid UTF-8"));
      }
      if (parsed != null) {
        builder.startRow(start - offset);
        setFields(parsed, builder);
        builder.endRow();
      }
      int end = Math.min(position + 1, limit);
      line += Bytes.countNewlines(data, start, end);
      start = end;
    }
    return new Chunk(builder.build(), start - offset);
  }

  /** Reads up to the line feed, and returns null for a blank line or a comment. */
  private @Nullable Line readLine() throws InvalidValueException {
    skipSpaces();
    if (peek() == '#' || peek() == '\n' || peek() == END_OF_INPUT) {
      readToken("\n", "");
      return null;
    }
    String measurement = readToken(", \n", ", ");
    List<Pair> pairs = new ArrayList<>();
    while (skip(',')) {
      pairs.add(new Pair(readName(), readToken(", \n", ",= "), Kind.TAG));
    }
    skipSpaces();
    do {
      String name = readName();
      if (skip('"')) {
        pairs.add(new Pair(name, readToken("\"", "\"\\"), Kind.QUOTED));
        if (!skip('"')) {
          throw new InvalidValueException(
              "the quote of field " + FormatException.quote(name) + " is never closed");
        }
      } else {
        pairs.add(new Pair(name, readToken(", \r\n", ""), Kind.BARE));
      }
    } while (skip(','));
    return new Line(measurement, pairs, readToken("\n", "").strip());
  }

  private String readName() throws InvalidValueException {
    String name = readToken("=, \n", ",= ");
    if (!skip('=')) {
      throw new InvalidValueException(
          "expected NAME=VALUE in line protocol, found " + FormatException.quote(name));
    }
    return name;
  }

  /** Every terminator is below 64, so a bit mask holds them. */
  private String readToken(String terminators, String escapable) {
    long mask = 0;
    for (int i = 0; i < terminators.length(); i++) {
      mask |= 1L << terminators.charAt(i);
    }
    int start = position;
    int end = start;
    while (end < limit
        && data[end] != '\\'
        && ((data[end] & 0xC0) != 0 || ((mask >>> data[end]) & 1) == 0)) {
      end++;
    }
    if (end == limit || data[end] != '\\') {
      position = end;
      return new String(data, start, end - start, StandardCharsets.UTF_8);
    }
    token.reset();
    while (position < limit && terminators.indexOf(data[position]) < 0) {
      if (data[position] == '\\'
          && position + 1 < limit
          && escapable.indexOf(data[position + 1]) >= 0) {
        position++;
      }
      token.writeByte(data[position++]);
    }
    return token.toString();
  }

  private int peek() {
    return position < limit ? data[position] & 0xFF : END_OF_INPUT;
  }

  private boolean skip(char expected) {
    boolean found = peek() == expected;
    position += found ? 1 : 0;
    return found;
  }

  private void skipSpaces() {
    while (peek() == ' ' || peek() == '\t' || peek() == '\r') {
      position++;
    }
  }

  private void setFields(Line parsed, BatchBuilder builder) {
    Schema schema = target.getSchema();
    boolean[] present = new boolean[schema.size() + 2];
    boolean hasId = parsed.pairs.stream().anyMatch(pair -> pair.name.equals("_id"));
    boolean hasIngestTime = false;
    for (Pair pair : parsed.pairs) {
      if (hasId && InfluxFormat.GENERATED_NAMES.contains(pair.name)) {
        hasIngestTime |= pair.name.equals(InfluxFormat.INGEST_TIME_FIELD);
      } else {
        setField(pair, present, builder);
      }
    }
    if (measurementField >= 0 && !present[measurementField]) {
      setField(
          new Pair(schema.getField(measurementField).name(), parsed.measurement, Kind.TAG),
          present,
          builder);
    }
    if (!parsed.timestamp.isEmpty() && !hasIngestTime) {
      if (timeField >= 0) {
        setField(
            new Pair(schema.getField(timeField).name(), parsed.timestamp, Kind.TAG),
            present,
            builder);
      } else if (!hasId && !target.getOptions().ignoreUnknown()) {
        throw FormatException.forLine(
            line,
            "the schema has no required timestamp field for the line's timestamp; set the option ignoreUnknown to discard it");
      }
    }
    target.setAbsentFields(present, () -> line, builder);
  }

  private void setField(Pair pair, boolean[] present, BatchBuilder builder) {
    try {
      int field = target.claimField(pair.name, present);
      if (field != TargetSchema.UNKNOWN) {
        builder.setStoredValue(field, parseValue(pair, target.getSchema().getField(field).type()));
      }
    } catch (InvalidValueException e) {
      throw FormatException.forValue(line, pair.name, pair.text, e.getReason());
    }
  }

  private static boolean isSuffixedInteger(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    int end = start;
    while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
      end++;
    }
    return end > start && end == text.length() - 1 && "iu".indexOf(text.charAt(end)) >= 0;
  }

  private Object parseValue(Pair pair, FieldType type) throws InvalidValueException {
    boolean bare = pair.kind == Kind.BARE;
    boolean matches =
        switch (type) {
          case STRING, BYTES -> !bare;
          case BOOL -> bare && BOOLEANS.contains(pair.text.toLowerCase(Locale.ROOT));
          case INT, DOUBLE -> bare;
          case TIMESTAMP -> true;
        };
    if (!matches && pair.kind != Kind.TAG) {
      throw ValueParser.createTypeError(type);
    }
    boolean suffixed = bare && isSuffixedInteger(pair.text);
    String text = suffixed ? pair.text.substring(0, pair.text.length() - 1) : pair.text;
    Long number = scanNumber(text, type);
    return number != null ? number : ValueParser.parse(text, type, target.getOptions());
  }

  /** Returns the stored form of a plainly written number, or null if it needs the full parser. */
  private @Nullable Long scanNumber(String text, FieldType type) {
    // A shorter run of digits may be a date and time.
    boolean isEpoch =
        type == FieldType.TIMESTAMP
            && text.length() == EPOCH_NANOS_LENGTH
            && target.getOptions().timeFormat() == null;
    if (type != FieldType.INT && type != FieldType.DOUBLE && !isEpoch) {
      return null;
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    ValueScanner scanner = new ValueScanner(bytes);
    int end =
        switch (type) {
          case INT -> scanner.scanInt(0);
          case DOUBLE -> scanner.scanDouble(0, '.');
          default -> scanner.scanEpoch(0, target.getOptions().epochUnit());
        };
    return end == bytes.length ? scanner.getValue() : null;
  }

  private record InfluxPosition(long line) implements Position {}

  @Override
  public Position getPosition() {
    return new InfluxPosition(line);
  }

  @Override
  public void restorePosition(Position position) {
    InfluxPosition saved = (InfluxPosition) position;
    line = saved.line;
  }
}

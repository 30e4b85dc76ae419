package dev.penstock.core.format;

import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes line protocol. Tags and fields are matched to the schema by name. */
final class InfluxDecoder implements StreamDecoder {
  private static final Set<String> BOOLEANS = Set.of("t", "true", "f", "false");
  private static final List<String> EMITTER_FIELD_PREFIX = List.of("_id", "_revision");
  private static final int END_OF_INPUT = -1;

  /** An emitter pads a time to this length if a shorter one would suggest another unit. */
  static final int EPOCH_NANOS_LENGTH = 19;

  private static final int BASIC_TIME_LENGTH = "yyyyMMddHHmmss".length();

  private enum Kind {
    TAG,
    QUOTED,
    BARE,
    LINE_TIMESTAMP
  }

  private record Pair(String name, String text, Kind kind) {}

  private record Line(String measurement, List<Pair> pairs, String timestamp) {}

  private final TargetSchema target;
  private final DecodeOptions lineOptions;

  /** For the lines of an emitter, which writes every time in nanoseconds. */
  private final DecodeOptions emitterOptions;

  /** For a timestamp field if {@code precision} may or may not be its unit. */
  private final DecodeOptions fieldOptions;

  /** Null if an invalid line fails the whole input. */
  private final @Nullable InfluxWrite write;

  private final int timeField;
  private final int measurementField;
  private final OutputBuffer token = new OutputBuffer(64);
  private byte[] data = {};
  private int position;
  private int limit;
  private long line = 1;
  private boolean isEmitterLine;

  /**
   * {@code lineOptions} apply to a line's timestamp, and the options of {@code target} to fields.
   */
  InfluxDecoder(TargetSchema target, DecodeOptions lineOptions, @Nullable InfluxWrite write) {
    this.write = write;
    this.lineOptions = lineOptions;
    emitterOptions = lineOptions.withPreferredNanos();
    fieldOptions =
        lineOptions.epochUnits().precision() == ChronoUnit.NANOS
            ? target.getOptions().withPreferredNanos()
            : target.getOptions();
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
        rejectLine(
            FormatException.forLine(line, Objects.requireNonNullElse(error, "invalid UTF-8")));
        // A quote that is never closed has consumed the lines after its own.
        position = error != null && position == limit ? start : position;
        readToken("\n", "");
      } else if (parsed != null) {
        builder.startRow(start - offset);
        addRow(parsed, builder);
      }
      int end = Math.min(position + 1, limit);
      line += Bytes.countNewlines(data, start, position) + end - position;
      start = end;
    }
    return new Chunk(builder.build(), start - offset);
  }

  private void addRow(Line parsed, BatchBuilder builder) {
    try {
      setFields(parsed, builder);
      builder.endRow();
    } catch (FormatException e) {
      rejectLine(e);
      builder.discardRow();
    }
  }

  private void rejectLine(FormatException error) {
    if (write == null) {
      throw error;
    }
    write.dropLine(error);
  }

  /** Reads up to the last byte of the line end, and returns null for a blank line or a comment. */
  private @Nullable Line readLine() throws InvalidValueException {
    skipSpaces();
    if (peek() == '#' || peek() == '\n' || peek() == END_OF_INPUT) {
      readRestOfLine();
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
    String timestamp = readRestOfLine().strip();
    if (timestamp.contains("=")) {
      throw new InvalidValueException(
          "expected a timestamp and a line end after the fields, found %s; curl -d removes line ends, and --data-binary keeps them"
              .formatted(FormatException.quote(timestamp)));
    }
    if (measurementField >= 0 && measurement.startsWith("\0")) {
      throw new InvalidValueException(Bytes.NUL_PADDING_ERROR);
    }
    return new Line(measurement, pairs, timestamp);
  }

  private String readRestOfLine() {
    String text = readToken("\r\n", "");
    if (peek() == '\r' && (position + 1 == limit || data[position + 1] == '\n')) {
      position++;
    }
    return text;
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
    isEmitterLine =
        hasId
            && parsed.pairs.stream()
                .filter(pair -> pair.kind != Kind.TAG)
                .limit(2)
                .map(Pair::name)
                .toList()
                .equals(EMITTER_FIELD_PREFIX);
    Supplier<Stream<String>> names = () -> parsed.pairs.stream().map(Pair::name);
    boolean hasIngestTime = false;
    for (Pair pair : parsed.pairs) {
      if (hasId && InfluxFormat.GENERATED_NAMES.contains(pair.name)) {
        hasIngestTime |= pair.name.equals(InfluxFormat.INGEST_TIME_FIELD);
      } else {
        String name = target.resolveName(isEmitterLine ? removePrefix(pair) : pair.name, names);
        setField(
            name.equals(pair.name) ? pair : new Pair(name, pair.text, pair.kind), present, builder);
      }
    }
    if (measurementField >= 0 && !present[measurementField]) {
      setField(
          new Pair(getInputName(measurementField), parsed.measurement, Kind.TAG), present, builder);
    }
    if (!parsed.timestamp.isEmpty() && !hasIngestTime) {
      if (timeField >= 0
          && !(present[timeField]
              && target.getOptions().columns().containsKey(schema.getField(timeField).name()))) {
        setField(
            new Pair(getInputName(timeField), parsed.timestamp, Kind.LINE_TIMESTAMP),
            present,
            builder);
      } else if (!hasId && !target.getOptions().ignoreUnknown()) {
        throw FormatException.forLine(
            line,
            "the schema has no required timestamp field for the line's timestamp; set the option ignoreUnknown to discard it");
      }
    }
    if (write != null && timeField >= 0 && !present[timeField] && target.isRequired(timeField)) {
      builder.setLong(timeField, write.getDefaultTimeNanos());
      present[timeField] = true;
    }
    target.setAbsentFields(present, () -> line, builder);
  }

  /** Returns the name of the tag for which an emitter has written {@code pair}, or its own. */
  private String removePrefix(Pair pair) {
    return pair.kind == Kind.QUOTED
            && pair.name.startsWith(InfluxFormat.UNTAGGED_PREFIX)
            && target.getSchema().indexOf(pair.name) < 0
            && !target.getOptions().columns().containsValue(pair.name)
        ? pair.name.substring(InfluxFormat.UNTAGGED_PREFIX.length())
        : pair.name;
  }

  private String getInputName(int field) {
    String name = target.getSchema().getField(field).name();
    return target.getOptions().columns().getOrDefault(name, name);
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
    DecodeOptions options =
        type == FieldType.TIMESTAMP ? selectTimeOptions(pair.kind, text) : target.getOptions();
    if (isEmitterLine
        && pair.kind == Kind.LINE_TIMESTAMP
        && text.length() == EPOCH_NANOS_LENGTH
        && text.startsWith("0")
        && options.epochUnits().getUnit() == null
        && text.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
      return Long.parseLong(text);
    }
    Long number = scanNumber(text, pair.kind, type, options);
    return number != null ? number : ValueParser.parse(text, type, options);
  }

  /** A field has the line's precision only if neither an option nor its value shows its unit. */
  private DecodeOptions selectTimeOptions(Kind kind, String text) {
    if (isEmitterLine) {
      return emitterOptions;
    }
    DecodeOptions.EpochUnits units = lineOptions.epochUnits();
    return kind == Kind.LINE_TIMESTAMP
            || (units.epochUnit() == null
                && units.precision() != null
                && TimestampParser.needsEpochUnit(text))
        ? lineOptions
        : fieldOptions;
  }

  /** Returns the stored form of a plainly written number, or null if it needs the full parser. */
  private static @Nullable Long scanNumber(
      String text, Kind kind, FieldType type, DecodeOptions options) {
    // A shorter run of digits may be a date and time. The parser takes any 14 digits for one, so
    // they bypass it where they are a number with a unit.
    boolean isEpoch =
        type == FieldType.TIMESTAMP
            && (text.length() == EPOCH_NANOS_LENGTH
                || (text.length() == BASIC_TIME_LENGTH
                    && (kind == Kind.LINE_TIMESTAMP || kind == Kind.BARE)))
            && options.timeFormat() == null;
    if (type != FieldType.INT && type != FieldType.DOUBLE && !isEpoch) {
      return null;
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    ValueScanner scanner = new ValueScanner(bytes);
    int end =
        switch (type) {
          case INT -> scanner.scanInt(0);
          case DOUBLE -> scanner.scanDouble(0, '.');
          default -> scanner.scanEpoch(0, options.epochUnits());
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

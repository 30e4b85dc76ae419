package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Decodes flat JSON objects straight into columns, and gives up on anything else: nested values,
 * duplicate fields, unusual spellings and every error. It learns the exact bytes that follow each
 * field's value, such as {@code ,"kwh":}, so it matches a source's field order and spacing with a
 * few word comparisons. One instance serves one buffer on one thread.
 */
final class JsonFastPath {
  private static final int NO_MATCH = ValueScanner.NO_MATCH;
  private static final int END_OF_OBJECT = -1;
  private static final int NULL_WORD = (int) Bytes.toWord("null");
  private static final int MAX_TOKEN_LENGTH = 256;

  // What to parse after a token. A switch on an enum would add two dependent loads per value.
  private static final int STRING = 0;
  private static final int BOOL = 1;
  private static final int INT = 2;
  private static final int DOUBLE = 3;
  private static final int TIMESTAMP = 4;
  private static final int BYTES = 5;
  private static final int SKIP_ID = 6;
  private static final int SKIP_REVISION = 7;
  private static final int SKIP_UNKNOWN = 8;

  /** The bytes between two values, and the field that they name. Immutable. */
  static final class Token {
    private final byte[] bytes;
    private final int length;
    private final long firstWord;
    private final long firstMask;
    private final long secondWord;
    private final long secondMask;
    private final int field;
    private final int action;
    private final boolean optional;

    private Token(byte[] bytes, int field, int action, boolean optional) {
      this.bytes = bytes;
      this.length = bytes.length;
      this.field = field;
      this.action = action;
      this.optional = optional;
      firstWord = Bytes.getPaddedLong(bytes, 0);
      secondWord = Bytes.getPaddedLong(bytes, Long.BYTES);
      firstMask = createMask(bytes.length);
      secondMask = createMask(bytes.length - Long.BYTES);
    }

    private static long createMask(int byteCount) {
      return byteCount <= 0 ? 0 : -1L >>> (Long.SIZE - 8 * Math.min(byteCount, Long.BYTES));
    }

    private boolean isAt(byte[] data, int position) {
      return (Bytes.getPaddedLong(data, position) & firstMask) == firstWord
          && (Bytes.getPaddedLong(data, position + Long.BYTES) & secondMask) == secondWord
          && (length <= 2 * Long.BYTES || Bytes.startsWith(data, position, data.length, bytes));
    }
  }

  private final TargetSchema target;
  private final int fieldCount;
  private final byte[] data;
  private final ValueScanner scanner;
  private final BatchBuilder builder;
  private final @Nullable Token[] predictions;
  private @Nullable JsonUnescaper unescaper;

  /** For each field, the start of the last object that had it. */
  private final int[] lastObjectStarts;

  /**
   * Creates a decoder of objects in {@code data}.
   *
   * @param predictions from {@link #createPredictions}, updated in place. Threads may share it
   *     without synchronization, because a token is immutable and is verified before each use.
   */
  JsonFastPath(
      TargetSchema target, @Nullable Token[] predictions, byte[] data, BatchBuilder builder) {
    this.target = target;
    this.predictions = predictions;
    this.data = data;
    this.builder = builder;
    fieldCount = target.getSchema().size();
    scanner = new ValueScanner(data);
    lastObjectStarts = new int[fieldCount + 3];
    Arrays.fill(lastObjectStarts, -1);
  }

  /** Returns two slots for the token that starts an object, and two for that after each field. */
  static @Nullable Token[] createPredictions(Schema schema) {
    return new Token[2 * (schema.size() + 4)];
  }

  /** Sets the current row from the object at {@code start}; returns the index after it, or -1. */
  int decodeObject(int start, int limit) {
    int position = start;
    int slot = 0;
    int presentCount = 0;
    while (true) {
      Token token = predictions[slot];
      if (token == null || !token.isAt(data, position)) {
        token = findToken(slot, position, limit);
        if (token == null) {
          return NO_MATCH;
        }
      }
      position += token.length;
      int field = token.field;
      if (field == END_OF_OBJECT) {
        return position <= limit && (presentCount == fieldCount || setAbsentFields(start))
            ? position
            : NO_MATCH;
      }
      if (lastObjectStarts[field] == start && token.action != SKIP_UNKNOWN) {
        return NO_MATCH;
      }
      lastObjectStarts[field] = start;
      presentCount += field < fieldCount ? 1 : 0;
      position = decodeValue(token, position, limit);
      if (position == NO_MATCH) {
        // The cause may be more whitespace than the token has, so it is learned again.
        predictions[slot] = null;
        return NO_MATCH;
      }
      slot = 2 * (field + 1);
    }
  }

  private int decodeValue(Token token, int start, int limit) {
    if (token.optional && (int) Bytes.getPaddedLong(data, start) == NULL_WORD) {
      builder.setNull(token.field);
      return start + 4;
    }
    int end;
    switch (token.action) {
      case STRING -> {
        end = scanString(start, limit);
        if (end == NO_MATCH) {
          return decodeEscapedString(token.field, start, limit);
        }
        builder.setBytes(token.field, data, start + 1, end - start - 2);
        return end;
      }
      case DOUBLE -> end = scanner.scanDouble(start, '.');
      case INT -> end = scanner.scanInt(start);
      case TIMESTAMP -> end = scanTimestamp(start);
      case BOOL -> end = scanner.scanBool(start);
      case BYTES -> {
        return decodeBase64(token.field, start, limit);
      }
      case SKIP_ID -> {
        return scanString(start, limit);
      }
      case SKIP_UNKNOWN -> {
        return skipScalar(start, limit);
      }
      default -> {
        return scanner.scanInt(start);
      }
    }
    builder.setLong(token.field, scanner.getValue());
    return end;
  }

  private int decodeEscapedString(int field, int start, int limit) {
    if (unescaper == null) {
      unescaper = new JsonUnescaper(data);
    }
    int end = unescaper.scanString(start, limit);
    if (end != NO_MATCH) {
      builder.setBytes(field, unescaper.getText().getArray(), 0, unescaper.getText().size());
    }
    return end;
  }

  private int skipScalar(int start, int limit) {
    return switch (Bytes.getPaddedByte(data, start)) {
      case '"' -> scanString(start, limit);
      case 't', 'f' -> scanner.scanBool(start);
      case 'n' -> (int) Bytes.getPaddedLong(data, start) == NULL_WORD ? start + 4 : NO_MATCH;
      default -> scanner.scanDouble(start, '.');
    };
  }

  private int scanTimestamp(int start) {
    if (Bytes.getPaddedByte(data, start) != '"') {
      return scanner.scanEpoch(start, target.getOptions().epochUnits());
    }
    int end = scanner.scanTimestamp(start + 1);
    return end != NO_MATCH && Bytes.getPaddedByte(data, end) == '"' ? end + 1 : NO_MATCH;
  }

  /** Returns the index after the string at {@code start}, if it is valid and has no escape. */
  private int scanString(int start, int limit) {
    if (Bytes.getPaddedByte(data, start) != '"') {
      return NO_MATCH;
    }
    long union = 0;
    for (int position = start + 1; position < limit; position += Long.BYTES) {
      long word = Bytes.getPaddedLong(data, position);
      long special = Bytes.matchJsonSpecial(word);
      union |= word;
      if (special != 0) {
        int end = position + (Long.numberOfTrailingZeros(special) >> 3);
        boolean valid =
            Bytes.getPaddedByte(data, end) == '"'
                && ((union & Bytes.HIGH_BITS) == 0 || Bytes.isUtf8(data, start + 1, end));
        return valid ? end + 1 : NO_MATCH;
      }
    }
    return NO_MATCH;
  }

  private boolean setAbsentFields(int objectStart) {
    for (int field = 0; field < fieldCount; field++) {
      if (lastObjectStarts[field] != objectStart && !target.setAbsent(field, builder)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Token findToken(int slot, int position, int limit) {
    Token alternative = predictions[slot + 1];
    if (predictions[slot] != null && alternative != null && alternative.isAt(data, position)) {
      return alternative;
    }
    Token token = scanToken(slot == 0 ? '{' : ',', position, limit);
    if (token != null) {
      predictions[slot + 1] = predictions[slot];
      predictions[slot] = token;
    }
    return token;
  }

  private @Nullable Token scanToken(char opening, int start, int inputLimit) {
    int limit = (int) Math.min(inputLimit, (long) start + MAX_TOKEN_LENGTH);
    int position = JsonDecoder.skipWhitespace(data, start, limit);
    if (position < limit && opening == ',' && data[position] == '}') {
      return new Token(Arrays.copyOfRange(data, start, position + 1), END_OF_OBJECT, 0, false);
    }
    if (position >= limit || data[position] != opening) {
      return null;
    }
    int nameStart = JsonDecoder.skipWhitespace(data, position + 1, limit);
    int nameEnd = scanString(nameStart, limit);
    int colon = nameEnd == NO_MATCH ? limit : JsonDecoder.skipWhitespace(data, nameEnd, limit);
    if (colon >= limit || data[colon] != ':') {
      return null;
    }
    String name = new String(data, nameStart + 1, nameEnd - nameStart - 2, StandardCharsets.UTF_8);
    int field = target.findField(name);
    byte[] bytes =
        Arrays.copyOfRange(data, start, JsonDecoder.skipWhitespace(data, colon + 1, limit));
    if (field == TargetSchema.UNKNOWN) {
      return target.getOptions().ignoreUnknown() && target.findReplacedColumn(name) == null
          ? new Token(bytes, fieldCount + 2, SKIP_UNKNOWN, false)
          : null;
    }
    if (field >= fieldCount) {
      return new Token(bytes, field, field == fieldCount ? SKIP_ID : SKIP_REVISION, false);
    }
    Field definition = target.getSchema().getField(field);
    int action =
        switch (definition.type()) {
          case STRING -> STRING;
          case BOOL -> BOOL;
          case INT -> INT;
          case DOUBLE -> DOUBLE;
          case TIMESTAMP -> TIMESTAMP;
          case BYTES -> BYTES;
        };
    return new Token(bytes, field, action, definition.optional());
  }

  private int decodeBase64(int field, int start, int limit) {
    int end = scanString(start, limit);
    if (end == NO_MATCH) {
      return NO_MATCH;
    }
    try {
      builder.setStoredValue(
          field, Base64.getDecoder().decode(Arrays.copyOfRange(data, start + 1, end - 1)));
      return end;
    } catch (IllegalArgumentException e) {
      return NO_MATCH;
    }
  }
}

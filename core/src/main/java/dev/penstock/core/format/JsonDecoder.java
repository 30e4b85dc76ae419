package dev.penstock.core.format;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Splits a sequence of JSON objects, or one array of them, into records. */
final class JsonDecoder implements StreamDecoder {
  /** The position in the input's outer structure, and what may come next there. */
  private enum State {
    START("a JSON object or an array of objects"),
    IN_SEQUENCE("a JSON object"),
    ARRAY_START("a JSON object or ]"),
    AFTER_ELEMENT("a comma or ]"),
    AFTER_COMMA("a JSON object"),
    AFTER_ARRAY("the end of the input");

    private final String expectation;

    State(String expectation) {
      this.expectation = expectation;
    }
  }

  private static final int INCOMPLETE = -1;

  private final TargetSchema target;
  private final JsonFastPath.@Nullable Token @Nullable [] predictions;
  private State state = State.START;
  private long firstLine = 1;

  /** Creates a decoder that leaves every object to Jackson if {@code predictions} is null. */
  JsonDecoder(TargetSchema target, JsonFastPath.@Nullable Token @Nullable [] predictions) {
    this.target = target;
    this.predictions = predictions;
  }

  static int skipWhitespace(byte[] data, int start, int limit) {
    int position = start;
    while (position < limit && isWhitespace(data[position])) {
      position++;
    }
    return position;
  }

  private static boolean isWhitespace(byte value) {
    return value == '\n' || value == ' ' || value == '\r' || value == '\t';
  }

  @Override
  public Chunk decode(byte[] data, int offset, int length, boolean last) {
    int limit = offset + length;
    BatchBuilder builder = new BatchBuilder(target.getSchema(), length);
    JsonFastPath fastPath =
        predictions == null ? null : new JsonFastPath(target, predictions, data, builder);
    JsonObjectReader reader =
        new JsonObjectReader(target, builder, data, index -> findLine(data, offset, index));
    if (state == State.START) {
      Bytes.refuseUtf16(data, offset, limit);
    }
    int position = offset;
    while ((position = skipWhitespace(data, position, limit)) < limit) {
      if (data[position] != '{' || state == State.AFTER_ELEMENT || state == State.AFTER_ARRAY) {
        // Each of several concatenated files may start with a byte-order mark.
        int afterMark = Bytes.skipByteOrderMark(data, position, limit);
        if (afterMark > position && (state == State.START || state == State.IN_SEQUENCE)) {
          position = afterMark;
          continue;
        }
        if (!last && data[position] < 0 && limit - position < 3) {
          break; // Possibly an incomplete byte-order mark.
        }
        if (data[position] == 0
            && position == limit - 1
            && (state == State.IN_SEQUENCE || state == State.AFTER_ARRAY)) {
          // The terminator of a C string. Only the last chunk shows that nothing follows it.
          position = last ? limit : position;
          break;
        }
        state = getStateAfterPunctuation(data, offset, position++, limit);
        continue;
      }
      builder.startRow(position - offset);
      int end = fastPath == null ? ValueScanner.NO_MATCH : fastPath.decodeObject(position, limit);
      if (end == ValueScanner.NO_MATCH) {
        end = findObjectEnd(data, position, limit);
        if (end == INCOMPLETE && !last) {
          break;
        }
        reader.readObject(position, end == INCOMPLETE ? limit : end, position - offset);
      } else {
        builder.endRow();
      }
      position = end;
      if (state != State.IN_SEQUENCE) {
        state = state == State.START ? State.IN_SEQUENCE : State.AFTER_ELEMENT;
      }
    }
    if (!last) {
      firstLine = findLine(data, offset, position);
    } else if (state != State.START && state != State.IN_SEQUENCE && state != State.AFTER_ARRAY) {
      throw FormatException.forLine(
          findLine(data, offset, limit),
          "expected " + state.expectation + ", found the end of the input");
    }
    return new Chunk(builder.build(), position - offset);
  }

  private State getStateAfterPunctuation(byte[] data, int offset, int position, int limit) {
    byte next = data[position];
    if (next == '[' && state == State.START) {
      return State.ARRAY_START;
    }
    if (next == ',' && state == State.AFTER_ELEMENT) {
      return State.AFTER_COMMA;
    }
    if (next == ']' && (state == State.ARRAY_START || state == State.AFTER_ELEMENT)) {
      return State.AFTER_ARRAY;
    }
    String text =
        new String(data, position, Math.min(limit - position, 400), StandardCharsets.UTF_8);
    throw FormatException.forLine(
        findLine(data, offset, position),
        "expected %s in UTF-8, found %s"
            .formatted(
                state.expectation, FormatException.quote(text.lines().findFirst().orElse(""))));
  }

  private long findLine(byte[] data, int offset, int index) {
    return firstLine + Bytes.countNewlines(data, offset, index);
  }

  /**
   * Returns the index after the object at {@code start}, or after the first byte which shows that
   * the object is malformed, or {@link #INCOMPLETE}.
   */
  private static int findObjectEnd(byte[] data, int start, int limit) {
    int depth = 0;
    boolean inString = false;
    byte previous = ':';
    for (int position = start; position < limit; position++) {
      byte next = data[position];
      if (inString) {
        if (next == '\n') {
          return position + 1;
        }
        position += next == '\\' ? 1 : 0;
        inString = next != '"';
      } else if (next == '"') {
        inString = true;
      } else if (next == '{' || next == '[') {
        if (depth++ == 1 && previous != ':') {
          return position + 1;
        }
      } else if ((next == '}' || next == ']') && --depth == 0) {
        return position + 1;
      }
      previous = isWhitespace(next) ? previous : next;
    }
    return INCOMPLETE;
  }

  private record JsonPosition(State state, long line) implements Position {}

  @Override
  public Position getPosition() {
    return new JsonPosition(state, firstLine);
  }

  @Override
  public void restorePosition(Position position) {
    JsonPosition saved = (JsonPosition) position;
    state = saved.state;
    firstLine = saved.line;
  }
}

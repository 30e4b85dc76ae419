package dev.penstock.client.protocol;

import dev.penstock.core.data.Schema;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * A native producer's JSON encoder writes null for each unset field of the schema that it knows,
 * which the ingestor's schema may lack. Such a member is an absent field.
 */
final class NullMembers {
  private NullMembers() {}

  /**
   * Returns a copy of JSON lines with spaces for the null members that {@code schema} lacks, or
   * null if there are none or the input is malformed.
   */
  static byte @Nullable [] eraseUnknownMembers(byte[] data, int offset, int length, Schema schema) {
    byte[] input = Arrays.copyOfRange(data, offset, offset + length);
    byte[] output = input.clone();
    try (JsonParser parser = JsonMapper.shared().createParser(input)) {
      // Text that is not UTF-8 has no byte offsets.
      while (parser.nextToken() == JsonToken.START_OBJECT && getTokenOffset(parser) >= 0) {
        int keptEnd = -1;
        int end = -1;
        for (JsonToken token = parser.nextToken(); token == JsonToken.PROPERTY_NAME; ) {
          int start = getTokenOffset(parser);
          boolean isErased =
              parser.nextToken() == JsonToken.VALUE_NULL
                  && schema.indexOf(parser.currentName()) < 0;
          token = parser.skipChildren().nextToken();
          end = getTokenOffset(parser);
          if (isErased) {
            Arrays.fill(output, start, end, (byte) ' ');
          } else {
            keptEnd = end;
          }
        }
        if (keptEnd > 0 && keptEnd < end) {
          eraseLastComma(output, keptEnd);
        }
      }
    } catch (JacksonException _) {
      return null;
    }
    return Arrays.equals(input, output) ? null : output;
  }

  private static void eraseLastComma(byte[] output, int end) {
    int index = end - 1;
    while (output[index] != ',') {
      index--;
    }
    output[index] = ' ';
  }

  private static int getTokenOffset(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }
}

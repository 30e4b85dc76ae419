package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Writes RFC 4180 with a header row. Null is an empty cell, and the empty string is in quotes. */
final class CsvEncoder extends DelimitedEncoder {
  private static final Syntax SYNTAX = new Syntax("", "", ",", "", "\n", 0);

  private final byte[] header;
  private final byte[] headerWithIdentity;

  CsvEncoder(Schema schema) {
    super(schema, SYNTAX, name -> "");
    List<String> names = schema.fields().stream().map(Field::name).toList();
    header = encodeHeader(names);
    headerWithIdentity =
        encodeHeader(Stream.concat(Stream.of("_id", "_revision"), names.stream()).toList());
  }

  @Override
  public void encodeBody(List<Records> parts, OutputBuffer output) {
    output.writeBytes(headerWithIdentity);
    super.encodeBody(parts, output);
  }

  @Override
  public void encodeBatch(Batch batch, OutputBuffer output) {
    output.writeBytes(header);
    super.encodeBatch(batch, output);
  }

  @Override
  int writeString(byte[] data, int start, int end, byte[] target, int targetStart) {
    int position = targetStart;
    if (!needsQuotes(data, start, end)) {
      System.arraycopy(data, start, target, position, end - start);
      return position + end - start;
    }
    target[position++] = '"';
    for (int index = start; index < end; index++) {
      if (data[index] == '"') {
        target[position++] = '"';
      }
      target[position++] = data[index];
    }
    target[position] = '"';
    return position + 1;
  }

  private static boolean needsQuotes(byte[] data, int start, int end) {
    if (start == end || data[start] == ' ' || data[end - 1] == ' ') {
      return true;
    }
    for (int index = start; index < end; index++) {
      byte next = data[index];
      if (next <= ','
          && (next == ',' || next == '"' || next == '\n' || next == '\r' || next == 0)) {
        return true;
      }
    }
    return MissingValues.isAmbiguousString(data, start, end);
  }

  private byte[] encodeHeader(List<String> names) {
    OutputBuffer output = new OutputBuffer();
    for (String name : names) {
      if (output.size() > 0) {
        output.writeByte(',');
      }
      byte[] text = name.getBytes(StandardCharsets.UTF_8);
      byte[] target =
          output.reserve((long) MAX_ESCAPE_LENGTH * text.length + ValueWriter.MAX_LENGTH);
      output.setSize(writeString(text, 0, text.length, target, output.size()));
    }
    output.writeByte('\n');
    return output.toByteArray();
  }
}

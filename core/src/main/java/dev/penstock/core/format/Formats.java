package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The formats that ingestors and emitters offer. */
public final class Formats {
  public static final Format JSON = new JsonFormat();
  public static final Format CSV = new CsvFormat();
  public static final Format BINARY = new BinaryFormat();

  private static final List<Format> ALL =
      List.of(JSON, CSV, BINARY, new AvroFormat(), new InfluxFormat());

  private Formats() {}

  public static List<String> getNames() {
    return ALL.stream().map(Format::getName).toList();
  }

  public static @Nullable Format findByName(String name) {
    for (Format format : ALL) {
      if (format.getName().equals(name)) {
        return format;
      }
    }
    return null;
  }

  /**
   * Returns the format {@code name}, or throws a {@link FormatException} that lists the formats.
   */
  public static Format getByName(String name) {
    Format format = findByName(name);
    if (format == null) {
      throw new FormatException(
          "Unknown format %s: expected one of %s"
              .formatted(FormatException.quote(name), getNames()));
    }
    return format;
  }

  /**
   * Returns the index of the event time by which a record in the format {@code name} replaces an
   * earlier one of its key, or -1.
   */
  public static int findPointTimeField(String name, Schema schema) {
    return findByName(name) instanceof InfluxFormat ? InfluxFormat.findTimeField(schema) : -1;
  }

  /**
   * Returns the names of the fields that identify a point of line protocol: its event time and its
   * tags, sorted. It is empty without an event time.
   */
  public static List<String> listPointFields(Schema schema, List<String> tagNames) {
    int timeIndex = InfluxFormat.findTimeField(schema);
    return timeIndex < 0
        ? List.of()
        : Stream.concat(
                Stream.of(schema.getField(timeIndex).name()),
                schema.fields().stream()
                    .filter(
                        field -> InfluxFormat.isTagField(field, tagNames.contains(field.name())))
                    .map(Field::name)
                    .sorted())
            .toList();
  }

  /** Returns the format for a Content-Type header, whose parameters are ignored, or null. */
  public static @Nullable Format findByContentType(String contentType) {
    String mediaType = removeParameters(contentType);
    if (mediaType.equals("application/json") || mediaType.equals("application/jsonl")) {
      return JSON;
    }
    for (Format format : ALL) {
      if (removeParameters(format.getContentType()).equals(mediaType)) {
        return format;
      }
    }
    return null;
  }

  private static String removeParameters(String contentType) {
    int end = contentType.indexOf(';');
    return (end < 0 ? contentType : contentType.substring(0, end)).strip().toLowerCase(Locale.ROOT);
  }
}

package dev.penstock.connectors.s3;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * The {@code prefix} of an S3 sink, such as {@code site={site}/day={time:yyyy-MM-dd}}. Immutable.
 */
final class PrefixTemplate {
  /** Hive, Spark and Trino read this directory name as null. */
  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  /** A key has at most 1,024 bytes, including the object's name. */
  private static final int MAX_PREFIX_BYTES = 900;

  /** The limit of servers that store a segment as a file name. */
  private static final int MAX_SEGMENT_BYTES = 255;

  private static final long NANOS_PER_MINUTE = TimeUnit.MINUTES.toNanos(1);
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}:]+)(?::([^{}]*))?}");
  private static final Pattern TIME_PATTERN =
      Pattern.compile("(?:(yyyy|MM|dd|HH|mm)(?!\\1)(?:[-_./T](?!$))?)+");
  private static final Pattern INVALID_TEXT =
      Pattern.compile("[{}\\\\\\p{Cc}\\p{Cs}]|(?:^|/)\\.{0,2}/");

  /** A field, with a format if it is a timestamp. */
  private record Placeholder(String field, @Nullable DateTimeFormatter timeFormat) {
    boolean acceptsType(FieldType type) {
      return timeFormat != null
          ? type == FieldType.TIMESTAMP
          : type == FieldType.STRING || type == FieldType.INT || type == FieldType.BOOL;
    }
  }

  private final String text;

  /** The text before each placeholder, and after the last one. */
  private final List<String> literals;

  private final List<Placeholder> placeholders = new ArrayList<>();

  /** Throws {@link IllegalArgumentException} if {@code source} is invalid. */
  PrefixTemplate(String source) {
    text = source.isEmpty() || source.endsWith("/") ? source : source + "/";
    String lengthError = findLengthError(text);
    if (lengthError != null) {
      throw new IllegalArgumentException(lengthError);
    }
    if (INVALID_TEXT.matcher(PLACEHOLDER.matcher(text).replaceAll("x")).find()) {
      throw new IllegalArgumentException(
          "Expected a path such as readings/day={time:yyyy-MM-dd}, without a leading '/', an empty, '.' or '..' segment, an unmatched brace, a backslash or a control character");
    }
    literals = List.of(PLACEHOLDER.split(text, -1));
    for (Matcher match = PLACEHOLDER.matcher(text); match.find(); ) {
      placeholders.add(
          new Placeholder(
              match.group(1), match.group(2) == null ? null : parseTimePattern(match.group(2))));
    }
  }

  /** Returns the template, which is empty or ends with a slash. */
  String getText() {
    return text;
  }

  /** Returns a message for each placeholder that does not fit {@code schema}. */
  List<String> listMismatches(Schema schema) {
    List<String> messages = new ArrayList<>();
    for (Placeholder placeholder : placeholders) {
      int index = schema.indexOf(placeholder.field);
      if (index < 0) {
        messages.add("The emitter's input has no field '%s'".formatted(placeholder.field));
      } else if (!placeholder.acceptsType(schema.getField(index).type())) {
        messages.add(
            "The field '%s' has the type %s: expected a string, int or bool as {NAME}, or a timestamp as {NAME:yyyy-MM-dd}"
                .formatted(placeholder.field, schema.getField(index).type().getName()));
      }
    }
    return messages;
  }

  /** Returns why no key can start with {@code prefix}, or null. */
  static @Nullable String findLengthError(String prefix) {
    int sizeBytes = countBytes(prefix);
    int segmentBytes =
        Arrays.stream(prefix.split("/", -1)).mapToInt(PrefixTemplate::countBytes).max().orElse(0);
    return sizeBytes <= MAX_PREFIX_BYTES && segmentBytes <= MAX_SEGMENT_BYTES
        ? null
        : "The prefix has %d bytes and its longest segment %d: expected at most %d and %d"
            .formatted(sizeBytes, segmentBytes, MAX_PREFIX_BYTES, MAX_SEGMENT_BYTES);
  }

  /** Returns the function from a row of {@code batch} to its prefix. It is not thread-safe. */
  IntFunction<String> createRenderer(Batch batch) {
    if (placeholders.isEmpty()) {
      return _ -> text;
    }
    int[] fieldIndexes =
        placeholders.stream()
            .mapToInt(placeholder -> batch.schema().indexOf(placeholder.field))
            .toArray();
    Map<List<Object>, String> prefixesByValues = new HashMap<>();
    List<Object> values = new ArrayList<>();
    return row -> {
      values.clear();
      for (int i = 0; i < fieldIndexes.length; i++) {
        values.add(readValue(placeholders.get(i), batch, fieldIndexes[i], row));
      }
      String prefix = prefixesByValues.get(values);
      if (prefix == null) {
        prefix = renderPrefix(values);
        prefixesByValues.put(new ArrayList<>(values), prefix);
      }
      return prefix;
    };
  }

  /** Returns an empty string for null, and the minutes since the epoch for a timestamp. */
  private static Object readValue(Placeholder placeholder, Batch batch, int fieldIndex, int row) {
    if (fieldIndex < 0
        || !placeholder.acceptsType(batch.schema().getField(fieldIndex).type())
        || batch.columns().get(fieldIndex).isNull(row)) {
      return "";
    }
    if (placeholder.timeFormat == null) {
      return String.valueOf(batch.getValue(row, fieldIndex));
    }
    return Math.floorDiv(
        ((LongColumn) batch.columns().get(fieldIndex)).values()[row], NANOS_PER_MINUTE);
  }

  private String renderPrefix(List<Object> values) {
    StringBuilder prefix = new StringBuilder(literals.getFirst());
    for (int i = 0; i < values.size(); i++) {
      DateTimeFormatter timeFormat = placeholders.get(i).timeFormat;
      prefix
          .append(
              timeFormat != null && values.get(i) instanceof Long minutes
                  ? timeFormat.format(Instant.ofEpochSecond(TimeUnit.MINUTES.toSeconds(minutes)))
                  : escapeValue(values.get(i).toString()))
          .append(literals.get(i + 1));
    }
    return prefix.toString();
  }

  /**
   * A leading dot could form a relative segment, and readers skip names with it or an underscore.
   */
  private static String escapeValue(String value) {
    if (value.isEmpty()) {
      return NULL_TEXT;
    }
    String escaped = SdkHttpUtils.urlEncode(value);
    return switch (escaped.charAt(0)) {
      case '.' -> "%2E" + escaped.substring(1);
      case '_' -> "%5F" + escaped.substring(1);
      default -> escaped;
    };
  }

  private static int countBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  private static DateTimeFormatter parseTimePattern(String pattern) {
    if (!TIME_PATTERN.matcher(pattern).matches()) {
      throw new IllegalArgumentException(
          "Invalid time pattern '%s': expected yyyy, MM, dd, HH or mm, with at most one of -_./T between two"
              .formatted(pattern));
    }
    return DateTimeFormatter.ofPattern(pattern.replace("T", "'T'"), Locale.ROOT)
        .withZone(ZoneOffset.UTC);
  }
}

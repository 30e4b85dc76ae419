package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Schema;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code influx} format: InfluxDB line protocol. */
final class InfluxFormat implements Format {
  static final String KEY_TAG = "_key";
  static final String SERIES_TAG = "_series";
  static final String OUTPUT_TAG = "_output";

  /** Marks a line whose optional time is null, and whose timestamp is the ingest time instead. */
  static final String INGEST_TIME_FIELD = "_ingestTime";

  /**
   * Precedes the name of a required string whose value a tag cannot hold. A field with the tag's
   * name would hide the tag from queries.
   */
  static final String UNTAGGED_PREFIX = "_value_";

  static final Set<String> GENERATED_NAMES =
      Set.of(KEY_TAG, SERIES_TAG, OUTPUT_TAG, INGEST_TIME_FIELD);

  /** InfluxDB discards or refuses tags and fields with these names. */
  private static final Set<String> RESERVED_NAMES = Set.of("time", "_field", "_measurement");

  @Override
  public String getName() {
    return "influx";
  }

  @Override
  public String getContentType() {
    return "text/plain; charset=utf-8";
  }

  @Override
  public Supplier<StreamDecoder> createStreamDecoders(Schema schema, DecodeOptions options) {
    TargetSchema target = createTarget(schema, options);
    return () -> new InfluxDecoder(target, options, null);
  }

  static TargetSchema createTarget(Schema schema, DecodeOptions options) {
    TargetSchema target =
        new TargetSchema(
            schema, options.withEpochUnit(options.epochUnits().epochUnit()), renameFields(schema));
    target.requireDistinctColumns();
    return target;
  }

  @Override
  public Encoder createEncoder(Schema schema) {
    return createEncoder(schema, null);
  }

  @Override
  public Encoder createEncoder(Schema schema, @Nullable KeyFields keyFields) {
    return new InfluxEncoder(schema, keyFields);
  }

  /** {@code isDeclared} tells whether the emitter's {@code tags} have the field. */
  static boolean isTagField(Field field, boolean isDeclared) {
    return switch (field.type()) {
      case STRING -> isDeclared || !field.optional();
      case INT, BOOL -> isDeclared;
      default -> false;
    };
  }

  /** Returns the index of the field that is a line's timestamp, or -1. */
  static int findTimeField(Schema schema) {
    return IntStream.range(0, schema.size())
        .filter(
            i -> schema.getField(i).type() == FieldType.TIMESTAMP && !schema.getField(i).optional())
        .findFirst()
        .orElse(schema.fields().indexOf(new Field("time", FieldType.TIMESTAMP, true)));
  }

  /** Returns {@code schema} with the names of its tags and fields, before escaping. */
  static Schema renameFields(Schema schema) {
    return FieldNames.renameFields(
        schema,
        name ->
            RESERVED_NAMES.contains(name) || GENERATED_NAMES.contains(name)
                ? name + "_"
                : name.replaceAll("[\\p{Cntrl}\\\\]", "_"));
  }

  /** Returns the index of the field that is a line's measurement, or -1. */
  static int findMeasurementField(Schema schema) {
    return schema.fields().indexOf(new Field("measurement", FieldType.STRING, false));
  }
}

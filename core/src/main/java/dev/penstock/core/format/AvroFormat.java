package dev.penstock.core.format;

import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The {@code avro} format, for flat records. */
final class AvroFormat implements Format {
  @Override
  public String getName() {
    return "avro";
  }

  @Override
  public String getContentType() {
    return "application/avro";
  }

  @Override
  public Supplier<StreamDecoder> createStreamDecoders(Schema schema, DecodeOptions options) {
    return createStreamDecoders(schema, options, schema);
  }

  /** Also reads the single objects of {@code writerSchema}, which has the same field names. */
  Supplier<StreamDecoder> createStreamDecoders(
      Schema schema, DecodeOptions options, Schema writerSchema) {
    Schema renamed = AvroSchemas.renameFields(schema);
    TargetSchema target = new TargetSchema(schema, options, renamed);
    target.requireDistinctColumns();
    TargetSchema messageTarget =
        new TargetSchema(
            schema,
            DecodeOptions.parse(Map.of("allowNonFinite", String.valueOf(options.allowNonFinite()))),
            renamed);
    List<AvroDecoder.MessageType> messageTypes = new ArrayList<>();
    // Release 0.1.0 wrote messages with the original names.
    for (Schema writer :
        Stream.of(renamed, schema, AvroSchemas.renameFields(writerSchema), writerSchema)
            .distinct()
            .toList()) {
      for (boolean withIdentity : List.of(false, true)) {
        messageTypes.add(
            new AvroDecoder.MessageType(
                AvroSchemas.createMessageHeader(writer, withIdentity),
                new AvroRecordReader(
                    messageTarget, AvroSchemas.createSchema(writer, withIdentity))));
      }
    }
    return () -> new AvroDecoder(target, messageTypes);
  }

  @Override
  public Encoder createEncoder(Schema schema) {
    return new AvroEncoder(AvroSchemas.renameFields(schema));
  }
}

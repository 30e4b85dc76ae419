package dev.penstock.core.format;

import dev.penstock.core.data.Schema;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@code json} format: one object per line, or on input also an array of objects. */
final class JsonFormat implements Format {
  @Override
  public String getName() {
    return "json";
  }

  @Override
  public String getContentType() {
    return "application/x-ndjson";
  }

  @Override
  public Supplier<StreamDecoder> createStreamDecoders(Schema schema, DecodeOptions options) {
    TargetSchema target = new TargetSchema(schema, options);
    target.requireDistinctColumns();
    JsonFastPath.@Nullable Token[] predictions = JsonFastPath.createPredictions(schema);
    return () ->
        new JsonDecoder(
            target,
            options.timeFormat() == null && options.arrays().recordsPath() == null
                ? predictions
                : null);
  }

  @Override
  public Encoder createEncoder(Schema schema) {
    return new JsonEncoder(schema);
  }
}

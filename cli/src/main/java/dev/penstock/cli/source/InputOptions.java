package dev.penstock.cli.source;

import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The format and the decoding options that the user has given. */
record InputOptions(@Nullable String formatName, Map<String, String> parameters) {
  /** Returns the parameters in order, with a default for {@code series}. */
  Map<String, String> addDefaultSeries(String series) {
    Map<String, String> all = new TreeMap<>(parameters);
    all.putIfAbsent("series", series);
    return all;
  }

  InputOptions withHeaderLine(long headerLine) {
    Map<String, String> all = new TreeMap<>(parameters);
    all.put("headerLine", Long.toString(headerLine));
    return new InputOptions(formatName, all);
  }

  BatchReader createReader(
      RecordInput input, Schema firstSchema, String series, long maxByteCount) {
    return new BatchReader(
        input.stream(),
        schema ->
            input
                .format()
                .createStreamDecoders(
                    schema,
                    DecodeOptions.parse(
                        schema.indexOf(series) < 0 ? parameters : addDefaultSeries(series))),
        firstSchema,
        maxByteCount);
  }
}

package dev.penstock.cli.source;

import dev.penstock.client.IngestorLayout;
import dev.penstock.core.data.Schema;
import java.util.Map;

/** What an ingestor declares about its input: the fields, and the default decoding options. */
record InputSchema(Schema schema, Map<String, String> options) {
  static InputSchema of(IngestorLayout layout) {
    return new InputSchema(layout.schema(), layout.options());
  }
}

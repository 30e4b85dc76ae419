package dev.penstock.client;

import dev.penstock.core.data.Schema;

/** A partition has refused rows that were encoded under another schema than its own. */
final class SchemaMismatchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Schema schema;

  SchemaMismatchException(Schema schema) {
    super("The partition has another schema", null, false, false);
    this.schema = schema;
  }

  Schema getSchema() {
    return schema;
  }
}

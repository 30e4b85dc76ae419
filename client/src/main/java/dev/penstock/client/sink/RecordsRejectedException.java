package dev.penstock.client.sink;

/**
 * Says that a delivery has an invalid record. The emitter bisects the delivery until it has found
 * the record, and then follows its {@code onReject}.
 */
public final class RecordsRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RecordsRejectedException(String message) {
    super(message);
  }
}

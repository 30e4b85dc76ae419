package dev.penstock.control.api;

/**
 * One administrative command that was committed.
 *
 * @param refused whether it only records a refusal, whose text is {@code action}
 */
public record AuditRecord(long epochNanos, String author, String action, boolean refused) {
  public AuditRecord(long epochNanos, String author, String action) {
    this(epochNanos, author, action, false);
  }
}

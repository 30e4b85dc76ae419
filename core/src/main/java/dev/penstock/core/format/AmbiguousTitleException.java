package dev.penstock.core.format;

/** A line above a CSV header may be a title or a record. */
public final class AmbiguousTitleException extends FormatException {
  private static final long serialVersionUID = 1;

  private final long headerLine;

  AmbiguousTitleException(long line, long headerLine) {
    super(
        "line %d: this line precedes the header and may be a record; set the option headerLine=%d to skip it"
            .formatted(line, headerLine));
    this.headerLine = headerLine;
  }

  /** Returns the 1-based line of the header. */
  public long getHeaderLine() {
    return headerLine;
  }
}

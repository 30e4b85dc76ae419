package dev.penstock.control.api;

/** The failure of a {@link ControlClient} call. */
public final class ControlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The category of a failure. */
  public enum Code {
    INVALID,
    NOT_FOUND,
    CONFLICT,
    /** The revision or change is older than the retained history. */
    EXPIRED,
    /** The outcome is unknown, and the same call may be repeated. */
    UNAVAILABLE,
    /** The request exceeds the scopes of its token. */
    FORBIDDEN
  }

  private final Code code;

  public ControlException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}

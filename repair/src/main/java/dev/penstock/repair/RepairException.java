package dev.penstock.repair;

import dev.penstock.control.api.ControlException.Code;
import org.jspecify.annotations.Nullable;

/** Why a request cannot be answered, with a message for its user. */
public final class RepairException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Code code;

  RepairException(Code code, String message) {
    this(code, message, null);
  }

  RepairException(Code code, String message, @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}

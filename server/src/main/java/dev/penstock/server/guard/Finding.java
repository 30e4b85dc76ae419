package dev.penstock.server.guard;

import org.jspecify.annotations.Nullable;

/**
 * An observation that keeps a guard from passing.
 *
 * @param ambiguity why it does not prove that the guarded change is at fault; null if it does
 */
record Finding(String description, @Nullable String ambiguity) {
  boolean isViolation() {
    return ambiguity == null;
  }

  /** Returns {@code earlier}, unless that is null or only this one is a violation. */
  Finding selectStronger(@Nullable Finding earlier) {
    return earlier == null || (isViolation() && !earlier.isViolation()) ? this : earlier;
  }

  String formatReason() {
    return ambiguity == null ? description : description + ", but " + ambiguity;
  }
}

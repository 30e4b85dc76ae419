package dev.penstock.consensus;

import java.io.IOException;

/** Stored control state was read without an I/O error, and its content is invalid or incomplete. */
final class DamagedStateException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedStateException(String message) {
    super(message);
  }
}

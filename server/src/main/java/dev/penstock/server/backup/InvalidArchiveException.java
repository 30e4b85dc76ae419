package dev.penstock.server.backup;

import java.io.IOException;

/** The input is not a complete and intact archive. */
public final class InvalidArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  InvalidArchiveException(String message) {
    super(message);
  }
}

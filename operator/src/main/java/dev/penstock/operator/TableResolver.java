package dev.penstock.operator;

import java.io.IOException;

/** Finds lookup tables. Thread-safe. */
@FunctionalInterface
public interface TableResolver {
  /**
   * Returns the CSV file whose SHA-256 is {@code hash} (64 lowercase hexadecimal digits). It may
   * block.
   *
   * @throws IOException if the table is unknown or cannot be read now
   */
  byte[] readTable(String hash) throws IOException;

  /**
   * Keeps a table stored for long enough that a change which is being planned can commit. A parsed
   * copy in memory does not show that it is still stored. It may block.
   */
  default void retainTable(String hash) throws IOException {}
}

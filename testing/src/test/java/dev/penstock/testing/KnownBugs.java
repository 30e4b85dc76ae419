package dev.penstock.testing;

import org.junit.jupiter.api.Assumptions;

/** Marks the assertion that an open bug fails. The README lists these bugs by id. */
public final class KnownBugs {
  private KnownBugs() {}

  /**
   * Runs {@code assertion}, which checks the right behavior, and reports the test as skipped if it
   * fails. The set-up belongs before the call, where a failure fails the test. So does any
   * exception but an {@link AssertionError}. An assertion that holds passes, because a race may.
   */
  public static void expectFailure(String bugId, Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError e) {
      Assumptions.abort("Expected failure: bugId=%s: %s".formatted(bugId, e.getMessage()));
    }
  }
}

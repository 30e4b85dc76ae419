package dev.penstock.control.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What turns the receiver's tokens into the sender's.
 *
 * @param replacement all tokens, or null if {@code edits} apply to those of the receiver
 * @param digest that of the result
 */
public record TokenUpdate(@Nullable TokenSet replacement, List<TokenEdit> edits, long digest) {
  public static TokenUpdate createReplacement(TokenSet tokens) {
    return new TokenUpdate(tokens, List.of(), tokens.digest());
  }

  /** Returns the sender's tokens, or null if the sender assumed another {@code base}. */
  public @Nullable TokenSet applyTo(TokenSet base) {
    TokenSet result = replacement == null ? base.applyEdits(edits) : replacement;
    return result.digest() == digest ? result : null;
  }
}

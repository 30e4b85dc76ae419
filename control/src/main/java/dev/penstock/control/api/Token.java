package dev.penstock.control.api;

import dev.penstock.core.data.FieldBinding;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named credential, without its secret.
 *
 * @param scopes a producer's ingestor ids or an operator's pipelines; empty for no limit
 * @param expiresNanos the epoch time from which it is refused, or 0 if it never expires
 * @param binding the value that each record of a producer must have, or null for any
 */
public record Token(
    String name,
    Role role,
    List<String> scopes,
    long expiresNanos,
    @Nullable FieldBinding binding) {
  /** The administrator whose secret comes from the configuration. */
  public static final Token BOOTSTRAP = new Token("admin", Role.ADMIN, List.of());

  public Token(String name, Role role, List<String> scopes) {
    this(name, role, scopes, 0, null);
  }

  public boolean isExpiredAt(Instant time) {
    return expiresNanos != 0 && !time.isBefore(Instant.ofEpochSecond(0, expiresNanos));
  }

  /** What a token may do. */
  public enum Role {
    VIEWER,
    PRODUCER,
    OPERATOR,
    ADMIN
  }
}

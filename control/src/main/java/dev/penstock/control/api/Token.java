package dev.penstock.control.api;

import java.util.List;

/**
 * A named credential, without its secret.
 *
 * @param scopes a producer's ingestor ids or an operator's pipelines; empty for no limit
 */
public record Token(String name, Role role, List<String> scopes) {
  /** The administrator whose secret comes from the configuration. */
  public static final Token BOOTSTRAP = new Token("admin", Role.ADMIN, List.of());

  /** What a token may do. */
  public enum Role {
    VIEWER,
    PRODUCER,
    OPERATOR,
    ADMIN
  }
}

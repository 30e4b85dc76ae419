package dev.penstock.control.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The tokens on a server's disk. An edit rewrites only {@code delta}, whose edits apply to {@code
 * base}.
 */
public record StoredTokens(
    AgentMessage.@Nullable Directory base, AgentMessage.@Nullable Directory delta) {
  public static final StoredTokens NONE = new StoredTokens(null, null);
}

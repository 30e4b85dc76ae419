package dev.penstock.control.protocol;

import dev.penstock.control.api.ServerInfo;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes of token secrets, of a change's content and of the server directory. */
public final class Hashes {
  private Hashes() {}

  /**
   * Returns one server's term of a directory's digest, which is the sum over its servers. Servers
   * of different releases must agree on it, so it covers no field that a later release adds.
   */
  public static long computeDigest(@Nullable ServerInfo server) {
    if (server == null) {
      return 0;
    }
    List<Object> fields =
        List.of(
            server.name(),
            server.control(),
            server.data(),
            server.zone(),
            server.addresses(),
            server.release().version());
    String shards = server.extraShardCount() == 0 ? "" : "+" + server.extraShardCount();
    return computeFingerprint((fields + shards).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the first 64 bits of the SHA-256 of {@code bytes}. */
  public static long computeFingerprint(byte[] bytes) {
    return HexFormat.fromHexDigitsToLong(computeSha256(bytes), 0, 2 * Long.BYTES);
  }

  /** Returns the SHA-256 of the UTF-8 encoding of {@code text}, in hexadecimal. */
  public static String computeSha256(String text) {
    return computeSha256(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the SHA-256 of {@code bytes}, in hexadecimal. */
  public static String computeSha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }
}

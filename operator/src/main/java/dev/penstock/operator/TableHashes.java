package dev.penstock.operator;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names of lookup tables. A definition writes {@link #PREFIX} and then the hash. */
public final class TableHashes {
  public static final String PREFIX = "sha256:";
  public static final int MAX_TABLE_BYTES = 128 << 20;

  private static final Pattern TABLE_NAME = Pattern.compile(PREFIX + "([0-9a-f]{64})");

  private TableHashes() {}

  public static String computeHash(byte[] content) {
    return Hashing.sha256().hashBytes(content).toString();
  }

  public static String computeHash(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }

  public static Hasher createHasher() {
    return Hashing.sha256().newHasher();
  }

  /** Returns the hash of each table name in {@code text}. */
  public static Stream<String> findHashes(String text) {
    return text.contains(PREFIX)
        ? TABLE_NAME.matcher(text).results().map(match -> match.group(1))
        : Stream.empty();
  }

  public static boolean isHash(String text) {
    return text.matches("[0-9a-f]{64}");
  }
}

package dev.penstock.testing.simulator;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The lookup table of each variant. It labels every id below {@link #ID_COUNT} but the variant. */
final class LookupTables {
  static final int ID_COUNT = 5;

  private static final Map<String, byte[]> TABLES_BY_HASH = new ConcurrentHashMap<>();

  private LookupTables() {}

  static String getLabel(int variant, long id) {
    return "t" + variant + "i" + id;
  }

  /** Stores the variant's table, and returns its hash. */
  static String storeTable(int variant) {
    return storeText(
        IntStream.range(0, ID_COUNT)
            .filter(id -> id != variant)
            .mapToObj(id -> id + "," + getLabel(variant, id))
            .collect(Collectors.joining("\n", "id,label\n", "\n")));
  }

  static String storeText(String text) {
    byte[] table = text.getBytes(StandardCharsets.UTF_8);
    try {
      String hash = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(table));
      TABLES_BY_HASH.put(hash, table);
      return hash;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static byte[] readTable(String hash) {
    return TABLES_BY_HASH.get(hash);
  }
}

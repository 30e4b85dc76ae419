package dev.penstock.bench.reference;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The CSV tables of generated {@code lookup} steps. Each has other values and lacks other rows. */
public final class TariffTables {
  public static final int ID_COUNT = 1000;

  private static final List<String> TEXTS =
      IntStream.range(0, 4).mapToObj(TariffTables::formatTable).toList();
  private static final List<String> NAMES = TEXTS.stream().map(TariffTables::computeName).toList();

  private TariffTables() {}

  /** Returns the names by which steps refer to the tables. */
  public static List<String> getNames() {
    return NAMES;
  }

  public static String getText(String name) {
    if (!NAMES.contains(name)) {
      throw new IllegalArgumentException("Unsupported by the reference evaluator: table=" + name);
    }
    return TEXTS.get(NAMES.indexOf(name));
  }

  private static String formatTable(int version) {
    return IntStream.range(0, ID_COUNT)
        .filter(id -> id % 50 != version)
        .mapToObj(id -> id + ",f" + (id + version) % 40 + "," + (id + 1 + version) / 8.0 + "\n")
        .collect(Collectors.joining("", "id,feeder,price\n", ""));
  }

  private static String computeName(String text) {
    try {
      return "sha256:"
          + HexFormat.of()
              .formatHex(
                  MessageDigest.getInstance("SHA-256")
                      .digest(text.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM has SHA-256", e);
    }
  }
}

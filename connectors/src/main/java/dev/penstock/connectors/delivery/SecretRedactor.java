package dev.penstock.connectors.delivery;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Removes secrets from an external system's answer, which may have escaped, encoded, wrapped, split
 * or truncated them, or changed their case. Immutable.
 */
final class SecretRedactor {
  /** So many consecutive letters and digits of a secret are redacted, whatever lies between. */
  private static final int FRAGMENT_LENGTH = 10;

  /** A shorter part of a secret would match unrelated text. */
  private static final int MIN_PART_LENGTH = 4;

  private static final Pattern SCHEME = Pattern.compile("(?i)^(basic|bearer|token) +");

  /** Separates the values of a cookie or a parameter list, and a user from a password. */
  private static final Pattern SEPARATOR =
      Pattern.compile("(?<![^\\s;,&])[\\w.-]++=(?=[^=\\s;,&])|[\\s;,:&\"]");

  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]++={0,2}");

  private final Set<String> literals = new HashSet<>();
  private final Set<String> fragments = new HashSet<>();

  SecretRedactor(Collection<String> secrets) {
    for (String secret : secrets) {
      String value = SCHEME.matcher(secret).replaceFirst("");
      addSecret(value);
      if (value.length() % 4 == 0 && BASE64.matcher(value).matches()) {
        String decoded = new String(Base64.getDecoder().decode(value), StandardCharsets.UTF_8);
        if (decoded.length() >= MIN_PART_LENGTH) {
          addSecret(decoded);
        }
      }
    }
  }

  /** Returns {@code text} up to {@code endIndex}, with {@code [secret]} for each occurrence. */
  String redactPrefix(String text, int endIndex) {
    BitSet redacted = new BitSet();
    for (MappedText view : MappedText.listUnescapedViews(text)) {
      for (String literal : literals) {
        for (int i = -1; (i = view.getText().indexOf(literal, i + 1)) >= 0; ) {
          view.markOriginalRange(i, i + literal.length(), redacted);
        }
      }
      MappedText compact = view.selectAlphanumerics();
      List<String> candidates = listFragments(compact.getText());
      for (int i = 0; i < candidates.size(); i++) {
        if (fragments.contains(candidates.get(i))) {
          compact.markOriginalRange(i, i + FRAGMENT_LENGTH, redacted);
        }
      }
    }
    StringBuilder result = new StringBuilder();
    for (int i = 0; i < Math.min(endIndex, text.length()); i++) {
      if (!redacted.get(i)) {
        result.append(text.charAt(i));
      } else if (i == 0 || !redacted.get(i - 1)) {
        result.append("[secret]");
      }
    }
    return result.toString();
  }

  private void addSecret(String value) {
    if (value.isEmpty()) {
      return;
    }
    addForm(value);
    List<String> forms = new ArrayList<>(SEPARATOR.splitAsStream(value).toList());
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    forms.add(URLEncoder.encode(value, StandardCharsets.UTF_8));
    forms.add(HexFormat.of().formatHex(bytes));
    // Inside a longer text, the base64 of a value depends on its offset modulo 3.
    for (int offset = 0; offset < Math.min(3, bytes.length); offset++) {
      byte[] suffix = Arrays.copyOfRange(bytes, offset, bytes.length);
      forms.add(Base64.getEncoder().withoutPadding().encodeToString(suffix));
    }
    forms.stream().filter(form -> form.length() >= MIN_PART_LENGTH).forEach(this::addForm);
  }

  private void addForm(String form) {
    for (MappedText view : MappedText.listUnescapedViews(form)) {
      literals.add(view.getText());
      fragments.addAll(listFragments(view.selectAlphanumerics().getText()));
    }
  }

  private static List<String> listFragments(String text) {
    List<String> result = new ArrayList<>();
    for (int i = 0; i + FRAGMENT_LENGTH <= text.length(); i++) {
      result.add(text.substring(i, i + FRAGMENT_LENGTH));
    }
    return result;
  }
}

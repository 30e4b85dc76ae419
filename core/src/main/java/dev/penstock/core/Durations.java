package dev.penstock.core;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The durations of graph files, such as {@code 500ms} or {@code 7d}. */
public final class Durations {
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,12})(ms|s|m|h|d)");

  private Durations() {}

  /** Returns the nanoseconds, at most the maximum long, or nothing if {@code text} is invalid. */
  public static OptionalLong parseNanos(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      return OptionalLong.empty();
    }
    TimeUnit unit =
        switch (matcher.group(2)) {
          case "ms" -> TimeUnit.MILLISECONDS;
          case "s" -> TimeUnit.SECONDS;
          case "m" -> TimeUnit.MINUTES;
          case "h" -> TimeUnit.HOURS;
          default -> TimeUnit.DAYS;
        };
    return OptionalLong.of(unit.toNanos(Long.parseLong(matcher.group(1))));
  }
}

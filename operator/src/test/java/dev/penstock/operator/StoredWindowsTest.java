package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Continues from checkpoints of release 0.3.0. Key a has had the values 1, 25, 23 and 24, the last
 * at the time 23 and with a large status, and key b the value 2.
 */
class StoredWindowsTest {
  private static final String WINDOW_CHECKPOINT =
      """
      AQEVNy93aW5kb3cudGltZS93aW5kb3dzAgFhgIC0zNTfxgNcAQECALod0gUAAAAAAAAAAAAAgAE8VyBmqUvuSwAAyBeo
      BAAAAACsI/wGAAAAAAMiAQFhAQC6HdIFAAAAARkAAAAAAAAAAQAAAAAAAClAAQJvawkDSAAAAAAAAAACAWIAXAEBAgCU
      NXcAAAAAAAAAAAAAAIABPFcgZqlL7ksAAAAAAAAAAAAA5AtUAgAAAAABIgEBYgEAlDV3AAAAAAECAAAAAAAAAAEAAAAA
      AADwPwECb2sJAQIAAAAAAAAA
      """;
  private static final String SORT_CHECKPOINT =
      """
      AQETNy9zb3J0LnRpbWUvd2luZG93cwIBYYCAtMzU38YD6AEBA1YAypo7AAAAAAAAAAAAAACAAVqBFDbfwH3jAAAm6FoF
      AAAAASboWgUAAAAAACIBAWEBACboWgUAAAABFwAAAAAAAAABAAAAAAAAJ0ABAm9rAFqBFDbfwH3jAAAm6FoFAAAAASbo
      WgUAAAAAAAAAWoEUNt/AfeMAALod0gUAAAABuh3SBQAAAAAAIgEBYQEAuh3SBQAAAAEZAAAAAAAAAAEAAAAAAAApQAEC
      b2sAAIDGpH6NAwABAQAAAAAAAAAA1hF+AwAAAACAxqR+jQMAAAAAAQAAAAAAAAAAgMakfo0DAAABoQIAAgFiAHUBAQYA
      AAAAAAAAgAAAAAAAAACAAVqBFDbfwH3jAACUNXcAAAAAAZQ1dwAAAAAAACIBAWIBAJQ1dwAAAAABAgAAAAAAAAABAAAA
      AAAA8D8BAm9rAACAxqR+jQMAAQEAAAAAAAAAALApI/7///8AgMakfo0DAAABGjcvc29ydC50aW1lL3dpbmRvd3MvZmll
      bGRzAglhAAAAAAAAAAH//7PM1N/GA6ECAQFhAQAm6FoFAAAAARgAAAAAAAAAAQAAAAAAAAAAAYACeHh4eHh4eHh4eHh4
      eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4
      eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4
      eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4
      eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eA==
      """;

  @Test
  void continuesAndSplitsOpenWindows() {
    JunctionFixture fixture =
        restoreJunction(
            "{window: {time: 'time', size: '10s', aggregates: {value: {sum: 'value'}}}}",
            WINDOW_CHECKPOINT);

    List<String> lines =
        fixture.processRows(
            List.of(createReading("a", 29, 100), createReading("a", 30, 30)), "value", "partial");
    fixture.passBarrier(true);
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(5);
    lines.addAll(fixture.emitOldParts(1, "value", "partial"));

    assertThat(lines)
        .extracting(line -> line.split(" ", 3)[2])
        .containsExactlyInAnyOrder("172 false", "30 true", "2 true");
    assertThat(lines).extracting(line -> line.split(" ", 3)[0]).doesNotHaveDuplicates();
    assertThat(fixture.outputs).allMatch(run -> run.origin().revision() == 5);
  }

  @Test
  void releasesHeldRecordsUnderTheFirstRevisionOfTheStream() {
    JunctionFixture fixture =
        restoreJunction("{sort: {time: 'time', lateness: '10s'}}", SORT_CHECKPOINT);
    fixture.passBarrier(false);
    fixture.passBarrier(false);
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(5);

    List<String> lines = fixture.drain(1, "value", "status");

    assertThat(lines)
        .extracting(line -> line.split(" ", 3)[2])
        .hasSize(4)
        .contains("2 ok")
        .containsSequence("23 ok", "24 " + "x".repeat(256), "25 ok");
    assertThat(lines).extracting(line -> line.split(" ", 3)[0]).doesNotHaveDuplicates();
    assertThat(fixture.outputs)
        .allMatch(run -> run.origin().revision() == 5 && run.getRevision(0) == 5);
  }

  /** Line protocol has the path suffix as a tag, and merges points with equal tags and times. */
  @Test
  void givesHeldRecordsOfOneKeyAndTimeDistinctPathSuffixes() {
    JunctionFixture fixture =
        restoreJunction("{sort: {time: 'time', lateness: '10s'}}", SORT_CHECKPOINT);
    fixture.drain(1);
    assertThat(fixture.outputs)
        .extracting(run -> run.batch().getValue(0, 2) + run.getPathSuffix(0))
        .containsExactlyInAnyOrder("2", "23", "24/c1", "25");
  }

  private static JunctionFixture restoreJunction(String step, String checkpoint) {
    JunctionFixture fixture = new JunctionFixture("{steps: [" + step + "]}");
    fixture.store.applyDelta(Base64.getMimeDecoder().decode(checkpoint));
    fixture.revision = 5;
    return fixture;
  }
}

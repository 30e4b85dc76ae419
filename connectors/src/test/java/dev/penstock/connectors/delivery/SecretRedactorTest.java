package dev.penstock.connectors.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.session.SessionThread;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecretRedactorTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "session=K7Q2; region=north|bad session=K7Q2; region=north.|bad [secret].",
        "session=K7Q2; region=north|unknown id K7Q2|unknown id [secret]",
        "ab/cd+e=|(ab\\/cd\\u002Be\\u003d)|([secret])",
        "ab/cd+e=|(ab\\\\\\/cd+e=)|([secret])",
        "ab/cd e=|(ab%2fcd+e%3D) (ab%252Fcd%2520e%253D)|([secret]) ([secret])",
        "a&b<c/d=|(a&amp;b&lt;c&#x2F;d&#61;)|([secret])",
        "a%41/b|(a%41\\/b)|([secret])",
        "pässwort|(p%C3%A4sswort) (p\\u00e4sswort)|([secret]) ([secret])",
        "Basic dXNlcjpodW50ZXIy|Basic dXNlcjpodW50ZXIy: wrong hunter2|Basic [secret]: wrong [secret]",
        "hunter2|aHVudGVyMg 68756E74657232 HUNTER2|[secret] [secret] [secret]",
        "0123456789abcdefghij|token 0123456789abc...|token [secret]...",
        "0123456789abcdefghij|(0123456 789abcd efghij)|([secret])",
        "first-password|password authentication failed|password authentication failed"
      })
  void redactsEveryFormOfASecret(String secret, String answer, String expected) {
    var credentials = new StreamSink.Credentials(null, Map.of("Cookie", secret));
    assertThat(StreamSink.quoteAnswer(answer, credentials)).isEqualTo(expected);
    assertThat(SessionThread.describeFailure(new IOException(answer), secret)).isEqualTo(expected);
  }
}

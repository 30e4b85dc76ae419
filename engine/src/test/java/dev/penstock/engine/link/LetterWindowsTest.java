package dev.penstock.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LetterWindowsTest {
  @Test
  void admitsWaitingWritersInTurnAndOtherPipelinesAndLogsAtOnce() {
    LetterWindows windows = new LetterWindows();
    LetterWindows.Key key = new LetterWindows.Key("flood", 1);
    windows.addBytes(key, LetterWindows.MAX_BYTES);
    List<String> senders = new ArrayList<>();
    for (String writer : List.of("first", "second")) {
      Runnable send =
          () -> {
            senders.add(writer);
            windows.addBytes(key, LetterWindows.MAX_BYTES);
          };
      assertThat(windows.tryAdmit(key, send)).isFalse();
    }
    assertThat(windows.tryAdmit(new LetterWindows.Key("other", 1), () -> {})).isTrue();
    assertThat(windows.tryAdmit(new LetterWindows.Key("flood", 2), () -> {})).isTrue();

    windows.releaseBytes(key, LetterWindows.MAX_BYTES);
    assertThat(senders).containsExactly("first");
    windows.releaseBytes(key, LetterWindows.MAX_BYTES);
    assertThat(senders).containsExactly("first", "second");
  }
}

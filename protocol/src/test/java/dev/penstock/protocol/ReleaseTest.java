package dev.penstock.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class ReleaseTest {
  @Test
  void hasTheVersionOfTheProject() {
    assertThat(Path.of("pom.xml"))
        .content()
        .contains("<version>" + Release.CURRENT.version() + "</version>");
  }
}

package dev.penstock.runtime;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceErrorsTest {
  @Test
  void recognizesAWriteToAFullDevice() {
    assertThatIOException()
        .isThrownBy(() -> Files.write(Path.of("/dev/full"), new byte[1]))
        .matches(SpaceErrors::isSpaceError);
  }

  @Test
  void ignoresAnotherFailure(@TempDir Path directory) {
    assertThatIOException()
        .isThrownBy(() -> Files.write(directory, new byte[1]))
        .matches(failure -> !SpaceErrors.isSpaceError(failure));
  }
}

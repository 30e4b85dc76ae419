package dev.penstock.runtime.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** Reads the resident set size of a process from Linux. */
public final class ResidentMemory {
  private ResidentMemory() {}

  /** Returns nothing on another system, or if the process has ended. */
  public static OptionalLong readBytes(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.split("\\s+", 3)[1]) << 10)
          .findAny();
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }
}

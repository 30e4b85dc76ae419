package dev.penstock.log.storage;

import dev.penstock.runtime.Disk;
import dev.penstock.runtime.Shard;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One shard's files in the log directory. Its segments and its temporary file have a prefix. A
 * spill file has none, and belongs to the shard of its log.
 */
record ShardDisk(Disk disk, Shard shard) implements Disk {
  /** Returns the files of {@code shard}. Those of a server's only shard have no prefix. */
  static Disk selectFiles(Disk disk, Shard shard) {
    return shard.getCount() == 1 ? disk : new ShardDisk(disk, shard);
  }

  @Override
  public List<String> listFiles() throws IOException {
    List<String> names = new ArrayList<>();
    String prefix = getPrefix();
    for (String name : disk.listFiles()) {
      Long logId = SpillFile.parseLogId(name);
      if (name.startsWith(prefix)) {
        names.add(name.substring(prefix.length()));
      } else if (logId != null && shard.ownsLog(logId)) {
        names.add(name);
      }
    }
    Collections.sort(names);
    return names;
  }

  @Override
  public Disk.File openFile(String name) throws IOException {
    return disk.openFile(resolveName(name));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    disk.deleteFile(resolveName(name));
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    disk.renameFile(resolveName(sourceName), resolveName(targetName));
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return disk.getUsableBytes();
  }

  private String resolveName(String name) {
    return SpillFile.parseLogId(name) == null ? getPrefix() + name : name;
  }

  private String getPrefix() {
    return "shard-" + shard.getIndex() + "-of-" + shard.getCount() + ".";
  }
}

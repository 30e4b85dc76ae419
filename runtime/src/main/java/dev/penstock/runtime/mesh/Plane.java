package dev.penstock.runtime.mesh;

/**
 * Which of a server's two meshes a connection belongs to. Both share one port, so a connection
 * starts with its plane's preamble, ahead of the TLS handshake.
 */
public enum Plane {
  /** Liveness, consensus and slices, on the supervisor thread. */
  CONTROL('C'),
  /** Records and everything else that grows with load, on the shard's thread. */
  DATA('D');

  /** Added to the index of any shard but the first. */
  private static final int SHARD_FLAG = 0x80;

  private final byte preamble;

  Plane(char preamble) {
    this.preamble = (byte) preamble;
  }

  byte getPreamble(int shardIndex) {
    return shardIndex == 0 ? preamble : (byte) (SHARD_FLAG | shardIndex);
  }

  static boolean isShardPreamble(byte preamble) {
    return (preamble & SHARD_FLAG) != 0;
  }
}

package dev.penstock.runtime;

/**
 * The names by which the shards of data servers address each other. Shard 0 has the name of its
 * server, and shard 2 of {@code data-1} is {@code data-1#2}.
 */
public final class ShardAddresses {
  private static final char SEPARATOR = '#';

  private ShardAddresses() {}

  public static String formatAddress(String server, int shardIndex) {
    return shardIndex == 0 ? server : server + SEPARATOR + shardIndex;
  }

  public static String getServer(String address) {
    int position = address.indexOf(SEPARATOR);
    return position < 0 ? address : address.substring(0, position);
  }

  public static int getShardIndex(String address) {
    int position = address.indexOf(SEPARATOR);
    return position < 0 ? 0 : Integer.parseInt(address, position + 1, address.length(), 10);
  }
}

package dev.penstock.connectors.kafka;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.InvalidReceiveException;

/**
 * Bounds the responses of every Kafka client in the process. A client allocates as many bytes as
 * the first four of a response say, which is 1.2 GB for "HTTP", and has no setting that limits
 * this. All its connections, also during SASL and to addresses from metadata, allocate through
 * {@link MemoryPool#NONE}, so this pool replaces that constant. Thread-safe.
 */
final class ResponseSizeLimit implements MemoryPool {
  /** Above the 100 MiB to which a broker limits a request by default, and so a message. */
  static final int MAX_RESPONSE_BYTES = 128 << 20;

  private static final InheritableThreadLocal<Consumer<String>> LISTENER =
      new InheritableThreadLocal<>();

  static {
    replaceDefaultPool();
  }

  private ResponseSizeLimit() {}

  /** Must precede the current thread's clients. {@code listener} learns of their refusals. */
  static void installLimit(Consumer<String> listener) {
    LISTENER.set(listener);
  }

  @Override
  public ByteBuffer tryAllocate(int sizeBytes) {
    if (sizeBytes <= MAX_RESPONSE_BYTES) {
      return ByteBuffer.allocate(sizeBytes);
    }
    String message =
        "A response is not in Kafka's protocol or is too large; check brokers, tls and the advertised listeners: sizeBytes=%d, maxBytes=%d"
            .formatted(sizeBytes, MAX_RESPONSE_BYTES);
    Consumer<String> listener = LISTENER.get();
    if (listener != null) {
      listener.accept(message);
    }
    throw new InvalidReceiveException(message);
  }

  @Override
  public void release(ByteBuffer buffer) {}

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }

  /** Only Unsafe can write a static final field, and the compiler warns of a direct use. */
  private static void replaceDefaultPool() {
    Objects.requireNonNull(MemoryPool.NONE); // Runs the initializer, which would overwrite ours.
    try {
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Field pool = MemoryPool.class.getField("NONE");
      type.getMethod("putObjectVolatile", Object.class, long.class, Object.class)
          .invoke(
              unsafe,
              type.getMethod("staticFieldBase", Field.class).invoke(unsafe, pool),
              type.getMethod("staticFieldOffset", Field.class).invoke(unsafe, pool),
              new ResponseSizeLimit());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot limit the size of Kafka responses", e);
    }
  }
}

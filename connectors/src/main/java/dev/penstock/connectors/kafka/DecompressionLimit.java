package dev.penstock.connectors.kafka;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.AbstractFetch;
import org.apache.kafka.clients.consumer.internals.ClassicKafkaConsumer;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.clients.consumer.internals.FetchBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Makes a consumer read compressed batches through {@link TruncatingRecordIterator}. It would
 * allocate up to 2 GiB for one message, and has neither a setting nor a plugin that limits this.
 */
final class DecompressionLimit {
  private static final Field BATCHES = findField(CompletedFetch.class, "batches");

  private DecompressionLimit() {}

  /**
   * Must precede the first poll. {@code reserver} gets each message's size before its allocation.
   */
  static void installLimit(KafkaConsumer<?, ?> consumer, IntConsumer reserver)
      throws IllegalAccessException {
    findField(FetchBuffer.class, "completedFetches")
        .set(getFetchBuffer(consumer), new FetchQueue(reserver));
  }

  static Object getFetchBuffer(KafkaConsumer<?, ?> consumer) throws IllegalAccessException {
    return findField(AbstractFetch.class, "fetchBuffer")
        .get(readConsumerField(consumer, "fetcher"));
  }

  static Object readConsumerField(KafkaConsumer<?, ?> consumer, String name)
      throws IllegalAccessException {
    Object delegate = findField(KafkaConsumer.class, "delegate").get(consumer);
    return findField(ClassicKafkaConsumer.class, name).get(delegate);
  }

  static Field findField(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("The Kafka client has no field " + name, e);
    }
  }

  private static Object wrapBatch(DefaultRecordBatch batch, IntConsumer reserver) {
    return Proxy.newProxyInstance(
        RecordBatch.class.getClassLoader(),
        new Class<?>[] {RecordBatch.class},
        (_, method, arguments) -> {
          try {
            return method.getName().equals("streamingIterator")
                ? new TruncatingRecordIterator(batch, (BufferSupplier) arguments[0], reserver)
                : method.invoke(batch, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  private record BatchIterator(Iterator<?> batches, IntConsumer reserver)
      implements Iterator<Object> {
    @Override
    public boolean hasNext() {
      return batches.hasNext();
    }

    @Override
    public Object next() {
      Object next = batches.next();
      return next instanceof DefaultRecordBatch batch && batch.isCompressed()
          ? wrapBatch(batch, reserver)
          : next;
    }
  }

  private static final class FetchQueue extends ConcurrentLinkedQueue<CompletedFetch> {
    private static final long serialVersionUID = 1;

    private final transient IntConsumer reserver;

    FetchQueue(IntConsumer reserver) {
      this.reserver = reserver;
    }

    @Override
    public boolean addAll(Collection<? extends CompletedFetch> fetches) {
      try {
        for (CompletedFetch fetch : fetches) {
          BATCHES.set(fetch, new BatchIterator((Iterator<?>) BATCHES.get(fetch), reserver));
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError("Cannot limit the size of Kafka messages", e);
      }
      return super.addAll(fetches);
    }
  }
}

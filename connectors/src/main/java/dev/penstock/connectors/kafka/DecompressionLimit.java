package dev.penstock.connectors.kafka;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.ConcurrentLinkedQueue;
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

  /** Must precede the first poll. */
  static void installLimit(KafkaConsumer<?, ?> consumer) throws IllegalAccessException {
    Object delegate = findField(KafkaConsumer.class, "delegate").get(consumer);
    Object fetcher = findField(ClassicKafkaConsumer.class, "fetcher").get(delegate);
    Object buffer = findField(AbstractFetch.class, "fetchBuffer").get(fetcher);
    findField(FetchBuffer.class, "completedFetches").set(buffer, new FetchQueue());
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

  private static Object wrapBatch(DefaultRecordBatch batch) {
    return Proxy.newProxyInstance(
        RecordBatch.class.getClassLoader(),
        new Class<?>[] {RecordBatch.class},
        (_, method, arguments) -> {
          try {
            return method.getName().equals("streamingIterator")
                ? new TruncatingRecordIterator(batch, (BufferSupplier) arguments[0])
                : method.invoke(batch, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  private record BatchIterator(Iterator<?> batches) implements Iterator<Object> {
    @Override
    public boolean hasNext() {
      return batches.hasNext();
    }

    @Override
    public Object next() {
      Object next = batches.next();
      return next instanceof DefaultRecordBatch batch && batch.isCompressed()
          ? wrapBatch(batch)
          : next;
    }
  }

  private static final class FetchQueue extends ConcurrentLinkedQueue<CompletedFetch> {
    private static final long serialVersionUID = 1;

    @Override
    public boolean addAll(Collection<? extends CompletedFetch> fetches) {
      try {
        for (CompletedFetch fetch : fetches) {
          BATCHES.set(fetch, new BatchIterator((Iterator<?>) BATCHES.get(fetch)));
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError("Cannot limit the size of Kafka messages", e);
      }
      return super.addAll(fetches);
    }
  }
}

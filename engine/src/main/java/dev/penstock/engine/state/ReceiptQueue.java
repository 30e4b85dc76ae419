package dev.penstock.engine.state;

import dev.penstock.engine.entry.Receipt;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A queue of receipts in one array. A receipt lasts for many collections of the young generation,
 * and as an object it would be copied in each of their pauses.
 */
final class ReceiptQueue {
  private static final int WORD_COUNT = 6;

  private long[] words = new long[WORD_COUNT];
  private int firstPosition;
  private int size;

  int getSize() {
    return size;
  }

  Receipt getReceipt(int index) {
    int position = getPosition(index);
    return new Receipt(
        words[position],
        words[position + 1],
        words[position + 2],
        (int) (words[position + 3] >> Integer.SIZE),
        words[position + 4],
        (int) words[position + 3],
        words[position + 5]);
  }

  List<Receipt> listReceipts() {
    return IntStream.range(0, size).mapToObj(this::getReceipt).toList();
  }

  long getLastSequence() {
    return words[getPosition(size - 1)];
  }

  /** Returns whether the receipt at {@code index} is of the given request. */
  boolean belongsTo(int index, long sequence, long contentHash) {
    int position = getPosition(index);
    return words[position] == sequence && words[position + 1] == contentHash;
  }

  void addLast(Receipt receipt) {
    if (size * WORD_COUNT == words.length) {
      long[] larger = new long[(size + size / 2 + 1) * WORD_COUNT];
      System.arraycopy(words, firstPosition, larger, 0, words.length - firstPosition);
      System.arraycopy(words, 0, larger, words.length - firstPosition, firstPosition);
      words = larger;
      firstPosition = 0;
    }
    int position = getPosition(size++);
    words[position] = receipt.sequence();
    words[position + 1] = receipt.contentHash();
    words[position + 2] = receipt.firstRecordNumber();
    words[position + 3] =
        (long) receipt.rowCount() << Integer.SIZE | Integer.toUnsignedLong(receipt.schemaIndex());
    words[position + 4] = receipt.revision();
    words[position + 5] = receipt.verdictOffset();
  }

  /**
   * Removes the receipts of the oldest request, which is not the only one. Returns their number.
   */
  int removeFirstRequest() {
    int count = 1;
    while (belongsTo(count, words[firstPosition], words[firstPosition + 1])) {
      count++;
    }
    firstPosition = getPosition(count);
    size -= count;
    return count;
  }

  void clear() {
    size = 0;
  }

  private int getPosition(int index) {
    int position = firstPosition + index * WORD_COUNT;
    return position < words.length ? position : position - words.length;
  }
}

package dev.penstock.runtime.codec;

/** The encoding of the values of one reference type, without the marker for null. Thread-safe. */
public abstract class ValueCodec {
  protected ValueCodec() {}

  public abstract void writeValue(ValueOutput output, Object value);

  public abstract Object readValue(ValueInput input);
}

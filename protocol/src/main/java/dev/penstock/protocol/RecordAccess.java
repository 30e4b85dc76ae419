package dev.penstock.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * Moves the components of one record to and from protobuf's streams. It is public only for the
 * subclasses that {@link RecordAccessGenerator} defines in the records' packages.
 */
public abstract class RecordAccess {
  protected RecordAccess() {}

  protected abstract void writeFields(MessageOutput output, CodedOutputStream stream, Object record)
      throws IOException;

  protected abstract Object readFields(MessageBinding binding, CodedInputStream input, int endTag)
      throws IOException;
}

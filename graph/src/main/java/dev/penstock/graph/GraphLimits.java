package dev.penstock.graph;

/** The sizes above which a change is refused. */
public final class GraphLimits {
  public static final int MAX_OPERATION_COUNT = 100_000;
  public static final int MAX_NODE_COUNT = 100_000;
  public static final int MAX_FLOW_COUNT = 500_000;
  public static final int MAX_DEFINITION_LENGTH = 256 * 1024;
  public static final int MAX_NESTING_DEPTH = 32;
  public static final int MAX_INPUT_COUNT = 4096;
  public static final int MAX_FIELD_COUNT = 1024;
  public static final int MAX_NAME_LENGTH = 64;
  public static final int MAX_PATH_LENGTH = 256;
  public static final int MAX_FILE_BYTES = 32 * 1024 * 1024;

  /** A definition with more values is longer than {@link #MAX_DEFINITION_LENGTH}. */
  public static final int MAX_DEFINITION_VALUE_COUNT = MAX_DEFINITION_LENGTH / 2;

  /** Outside its definitions, no valid graph file or request has more values. */
  public static final int MAX_OUTER_VALUE_COUNT = 8 * MAX_OPERATION_COUNT;

  private GraphLimits() {}
}

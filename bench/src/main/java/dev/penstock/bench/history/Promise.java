package dev.penstock.bench.history;

/** The guarantees that a history is checked against. */
public enum Promise {
  P1("No loss"),
  P2("Revision binding"),
  P3("Backlog"),
  P4("Stable id"),
  P5("One revision"),
  P6("Atomic change"),
  P7("Availability"),
  P8("Order"),
  P9("Isolation"),
  P10("Announced scope"),
  P11("Bounded pause"),
  P12("Containment");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  public String getTitle() {
    return title;
  }
}

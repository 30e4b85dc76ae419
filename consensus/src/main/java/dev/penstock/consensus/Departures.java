package dev.penstock.consensus;

import dev.penstock.consensus.Admission.Standing;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The final states that other members reported when they stopped cleanly. They are kept only in
 * memory, so no backup can bring one back.
 *
 * <p>A final state proves something only to the member's next process. Each holder therefore gives
 * it to the first process that asks. Two processes cannot both get it from its one
 * <em>witness</em>, and a full survey leaves too few holders for a proof.
 */
final class Departures {
  /** {@code id} is the incarnation of the process that stopped. */
  record Departure(long id, String witness, Standing standing) {}

  private record Held(Departure departure, @Nullable Long claimant) {}

  private final Map<String, Held> heldByMember = new HashMap<>();

  void putDeparture(String member, Departure departure) {
    heldByMember.put(member, new Held(departure, null));
  }

  /** Returns null unless {@code incarnation} is the first process of {@code member} to ask. */
  @Nullable Departure claimDeparture(String member, long incarnation) {
    Held held = heldByMember.get(member);
    if (held == null || (held.claimant != null && held.claimant != incarnation)) {
      return null;
    }
    heldByMember.put(member, new Held(held.departure, incarnation));
    return held.departure;
  }

  /**
   * Returns the final state that its witness and enough others for a majority have returned.
   *
   * @param claimed the result of {@link #claimDeparture} on each member that had one
   */
  static @Nullable Standing findProvenStanding(Map<String, Departure> claimed, int memberCount) {
    for (Map.Entry<String, Departure> entry : claimed.entrySet()) {
      Departure departure = entry.getValue();
      if (departure.witness.equals(entry.getKey())
          && claimed.values().stream().filter(other -> other.id == departure.id).count()
              >= memberCount / 2) {
        return departure.standing;
      }
    }
    return null;
  }
}

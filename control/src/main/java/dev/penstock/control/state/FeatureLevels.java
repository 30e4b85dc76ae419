package dev.penstock.control.state;

import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.Result;
import dev.penstock.protocol.Release;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules for the cluster's feature level, which {@link Release} defines. */
public final class FeatureLevels {
  private static final int MAX_LISTED_COUNT = 10;

  private FeatureLevels() {}

  /** Returns whether a server of {@code release} may register. The first one sets the level. */
  public static boolean mayRegister(ControlState state, Release release) {
    return state.getServers().isEmpty()
        || release.equals(Release.UNRECORDED)
        || release.supportsLevel(state.getFeatureLevel());
  }

  /** Returns the highest level that any server supports. */
  static int findNewestLevel(ControlState state) {
    return listRemainingServers(state).stream()
        .mapToInt(server -> server.info().release().maxFeatureLevel())
        .reduce(state.getFeatureLevel(), Math::max);
  }

  /**
   * Returns why the upgrade cannot be finalized. A server that is down may have been downgraded.
   */
  static Result.@Nullable Failure findFinalizationFailure(ControlState state) {
    int level = findNewestLevel(state);
    List<String> blockers =
        listRemainingServers(state).stream()
            .filter(server -> !server.up() || !server.info().release().supportsLevel(level))
            .map(server ->
                server.getName()
                    + (server.up()
                        ? " has version " + server.info().release().version()
                        : " is down"))
            .limit(MAX_LISTED_COUNT)
            .toList();
    return level == state.getFeatureLevel() || blockers.isEmpty()
        ? null
        : new Result.Failure(
            ControlException.Code.CONFLICT,
            "Every server must be up and support featureLevel=%d, or be declared lost: %s"
                .formatted(level, String.join(", ", blockers)));
  }

  private static List<ServerRecord> listRemainingServers(ControlState state) {
    return state.getServers().stream().filter(server -> !server.lost()).toList();
  }
}

import { fetchJson } from "./api.js";
import { confirmCommand } from "./dialog.js";
import {
  addCommandListener,
  createCodeBlock,
  createCommandButton,
  createElement,
  createLink,
  createStatistics,
  getElement,
  patchChildren,
} from "./dom.js";
import { formatTime } from "./format.js";
import { createNodeUrl, getPipeline } from "./routes.js";
import { SectionLoader } from "./section-loader.js";

/** @type {Record<string, string>} */
const STATE_CLASSES = { running: "gated", done: "ok", failed: "error", cancelled: "warning" };
/** @type {Record<string, string>} */
const PHASE_LABELS = {
  warmingUp: "rebuilding state",
  replaying: "replaying",
  installing: "installing state",
};

/** The replays that the cluster runs or has finished. */
export class ReplaysPage {
  #state;
  #sections = new SectionLoader(() => this.render());

  /** @param {import("./cluster-state.js").ClusterState} state */
  constructor(state) {
    this.#state = state;
    addCommandListener("replays", (path) => {
      const [label, effect] = path.endsWith("/cancel")
        ? ["Stop", "The records that it has delivered stay at the sink. You can resume it."]
        : ["Resume", "It continues where it has stopped."];
      return confirmCommand(`${label} the replay?`, label, [effect], () => fetchJson(path, "{}"));
    });
  }

  render() {
    const { value, error } = this.#sections.loadSection("replays", "", this.#state.status, () =>
      fetchJson("/v1/replays"),
    );
    /** @type {Replay[]} */
    const replays = value?.replays ?? [];
    const placeholder = value
      ? "There are none. A revert offers one, and so does an emitter's panel."
      : "Loading…";
    patchChildren(getElement("replays"), [
      createElement("h2", "Replays"),
      replays.length === 0 && createElement("p.muted", error ?? placeholder),
      ...replays.map((replay) => this.#createCard(replay)),
    ]);
  }

  /** @param {Replay} replay */
  #createCard(replay) {
    const { node, state, phase, records, warmUpRecords, remainingRecords, failures, error } = replay;
    const path = `/v1/replays/${encodeURIComponent(replay.id)}`;
    const mayControl = this.#state.isCurrent() && this.#state.mayEdit(getPipeline(node));
    const progress = createElement("progress");
    progress.setAttribute(
      "value",
      String(1 - remainingRecords / Math.max(1, records + warmUpRecords + remainingRecords)),
    );
    const start = replay.fromTime ? formatTime(replay.fromTime) : `revision ${replay.fromRevision}`;
    const end = replay.beforeRevision ? ` and before revision ${replay.beforeRevision}` : "";
    return createElement(
      "div.replay",
      createElement(
        "div.row",
        createElement("strong.truncate", createLink("", createNodeUrl(node), false, node)),
        failures > 0 && createElement("span.badge.error", "has failures"),
        !replay.exact && createElement("span.badge.warning", "inexact"),
        createElement(
          `span.badge.${STATE_CLASSES[state]}`,
          (state === "running" && PHASE_LABELS[phase ?? ""]) || state,
        ),
        mayControl && state === "running" && createCommandButton(`${path}/cancel`, "Stop…"),
        mayControl &&
          ["failed", "cancelled"].includes(state) &&
          createCommandButton(`${path}/resume`, "Resume…"),
      ),
      createElement(
        "p.muted",
        `From ${start}${end}, under revision ${replay.revision} · ${replay.author} · ${formatTime(replay.startedAt)}`,
        replay.finishedAt && ` to ${formatTime(replay.finishedAt)}`,
      ),
      progress,
      createStatistics({
        Records: records.toLocaleString("en"),
        Remaining: remainingRecords.toLocaleString("en"),
        Outputs: replay.outputs.toLocaleString("en"),
        Failures: failures.toLocaleString("en"),
      }),
      error && createElement("p.notice.error", error),
      ...replay.notes.map((note) => createElement("p.notice.warning", note)),
      ...replay.failureSamples.map((sample) =>
        createCodeBlock([`${sample.node}, ${sample.id}: ${sample.error}`]),
      ),
    );
  }
}

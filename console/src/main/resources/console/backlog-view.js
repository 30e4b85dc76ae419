// A node's backlog for each destination, and the commands that repair it.

import { createCommandId, fetchJson, getErrorMessage } from "./api.js";
import { requestConfirmation } from "./dialog.js";
import { createCommandButton, createElement } from "./dom.js";
import { BACKLOG_UNIT_NOTE, formatCount, formatDuration } from "./format.js";

/** The flags that a refusal may advise, and what each adds to the label of the confirming button. @type {Record<string, string>} */
const OVERRIDE_LABELS = { allowReorder: "out of order", allowMixedRevisions: "with mixed revisions" };

/** @param {Backlog} backlog @param {NodeStatus} status @param {boolean} mayRepair @returns {Child[]} */
export function createBacklog(backlog, status, mayRepair) {
  const hasEndedSegment = backlog.segments.some((segment) => segment.beforeRevision && !segment.discarded);
  const commands = Object.entries({
    Redirect: hasEndedSegment && backlog.destinations.length > 0,
    Reprocess: hasEndedSegment && !backlog.removed,
    Discard: backlog.segments.some((segment) => segment.records > 0 && !segment.discarded),
    Pause: !backlog.paused,
    // A junction with an error may be suspended.
    Resume: backlog.paused || (status.kind === "junction" && status.error !== undefined),
  }).flatMap(([command, isOffered]) => (isOffered && mayRepair ? [command] : []));
  return [
    createElement("h3", `Backlog${backlog.complete ? "" : " (incomplete)"}`),
    backlog.paused && createElement("p.notice.warning", "Paused. Its backlog grows until it is resumed."),
    backlog.destinations.length === 0 && createElement("p.muted", formatRecordCount(backlog.segments)),
    ...backlog.destinations.map(({ destination, records, ageSeconds, error }) =>
      createElement(
        "div.destination",
        createElement("code", destination),
        createElement(
          "p.muted",
          `${destination === backlog.destination ? "current" : "earlier"} sink · ${formatCount(records, "record")}`,
          records > 0 && ` · ${formatDuration(ageSeconds * 1000)} old`,
        ),
        error && createElement("p.muted.text-error", error),
      ),
    ),
    createElement("p.muted", BACKLOG_UNIT_NOTE),
    createElement("div.commands", ...commands.map((command) => createCommandButton(command, `${command}…`))),
  ];
}

/** Asks for confirmation, runs one of the commands of `createBacklog`, and shows its failure. @param {string} command @param {Backlog} backlog */
export async function runBacklogCommand(command, backlog) {
  const { path, content, createBody, idSuffixField } = describeCommand(command, backlog);
  const title = `${command} ${backlog.node}?`;
  /** @type {Child} */
  let failure = false;
  /** @type {Record<string, boolean>} */
  const overrides = {};
  const getLabel = () => [command, ...Object.keys(overrides).map((name) => OVERRIDE_LABELS[name])].join(" ");
  const note = createBody && createElement("p.muted", BACKLOG_UNIT_NOTE);
  const id = createCommandId();
  while (await requestConfirmation(title, getLabel(), failure, ...content, idSuffixField, note)) {
    try {
      const body = JSON.stringify({ id, ...createBody?.(), ...overrides });
      await fetchJson(`/v1/nodes/${backlog.node}/${path}`, body);
      return;
    } catch (error) {
      Object.keys(OVERRIDE_LABELS)
        .filter((name) => getErrorMessage(error).includes(`${name}=true`))
        .forEach((name) => (overrides[name] = true));
      if (idSuffixField && getErrorMessage(error).includes("idSuffix")) {
        idSuffixField.hidden = false;
      }
      failure = createElement("p.notice.error", getErrorMessage(error));
    }
  }
}

/** Returns the sink that `text` gives as an HTTP URL or as JSON, or undefined if it is empty. @param {string} text */
function parseSink(text) {
  if (/^https?:\/\/\S+$/.test(text)) {
    return { type: "http", url: text };
  }
  try {
    return text ? JSON.parse(text) : undefined;
  } catch {
    throw new Error(
      `Expected an http or https URL, or a sink as JSON such as {"type": "http", "url": "https://…"}, but found ${text}`,
    );
  }
}

/** @param {BacklogSegment[]} segments */
function formatRecordCount(segments) {
  return formatCount(
    segments.reduce((sum, { records, discarded }) => sum + (discarded ? 0 : records), 0),
    "record",
  );
}

/** @param {string} command @param {Backlog} backlog @returns {{path: string, content: Child[], createBody?: () => object, idSuffixField?: HTMLElement}} */
function describeCommand(
  command,
  { segments, revision, removed, destination, end, complete, stateless, paused, canDropRecords },
) {
  const endedSegments = segments.filter((segment) => segment.beforeRevision && !segment.discarded);
  const ended = `${formatRecordCount(endedSegments)} from before revision ${revision}`;
  /** Returns the fields that make the server refuse the command if `counted` is no longer what it selects. @param {BacklogSegment[]} counted */
  const createPrecondition = (counted) => ({
    revision,
    destinations: [...new Set(counted.flatMap((segment) => segment.destination ?? []))],
  });
  const idSuffix = Object.assign(document.createElement("input"), { placeholder: "/text" });
  const needsIdSuffix =
    command === "Redirect" ||
    endedSegments.some((segment) => segment.destination && segment.destination !== destination);
  const idSuffixField = createElement(
    "label",
    "Id suffix for records that this emitter did not have at that sink. Leave it empty unless another emitter has delivered them there. ",
    idSuffix,
  );
  idSuffixField.hidden = !needsIdSuffix;
  const getIdSuffix = () => (idSuffixField.hidden ? undefined : idSuffix.value);
  switch (command) {
    case "Redirect": {
      const sink = /** @type {HTMLTextAreaElement} */ (createElement("textarea"));
      sink.placeholder = '{"type": "http", "url": "https://…"}';
      sink.ariaLabel = "Sink as JSON or URL";
      const target = removed
        ? "this sink, given as a URL or as JSON"
        : `${destination}, or to a sink that you give here as a URL or as JSON`;
      return {
        path: "backlog/redirect",
        content: [createElement("p", `Delivers the ${ended}, in their own format, to ${target}.`), sink],
        idSuffixField,
        createBody: () => ({
          ...createPrecondition(endedSegments),
          beforeRevision: revision,
          idSuffix: getIdSuffix(),
          sink: parseSink(sink.value.trim()),
        }),
      };
    }
    case "Reprocess":
      return {
        path: "backlog/reprocess",
        content: [
          `Runs the ${ended} through the current logic instead of their own.`,
          stateless &&
            " That includes its consumers' backlogs of the same revisions, where those can be reprocessed.",
        ],
        idSuffixField,
        createBody: () => ({
          ...createPrecondition(endedSegments),
          beforeRevision: revision,
          idSuffix: getIdSuffix(),
        }),
      };
    case "Discard": {
      const all = Object.assign(document.createElement("input"), { type: "checkbox" });
      const dropRecords = canDropRecords || undefined;
      const hasChoice = endedSegments.length > 0 && !removed;
      return {
        path: "backlog/discard",
        content: [
          createElement(
            "p.notice.error",
            `The ${endedSegments.length > 0 ? ended : `${formatRecordCount(segments)} of the backlog`} ${stateless && !paused ? "will write no dead letters here. Its consumers still receive them: to drop records, pause the junction first, or discard a consumer's backlog" : "will never be delivered"}.`,
            !complete &&
              " The count is a lower bound, because a server did not answer or a junction has yet to emit windows into an ended range.",
          ),
          hasChoice &&
            createElement(
              "label",
              all,
              ` Discard the current logic's records too: ${formatRecordCount(segments)} in all`,
            ),
        ],
        createBody: () =>
          all.checked || endedSegments.length === 0
            ? { ...createPrecondition(segments), all: true, end, dropRecords }
            : { ...createPrecondition(endedSegments), beforeRevision: revision, dropRecords },
      };
    }
    case "Pause":
      return { path: "pause", content: ["Its records wait in the backlog until it is resumed."] };
    default:
      return { path: "resume", content: ["It continues with its backlog."] };
  }
}

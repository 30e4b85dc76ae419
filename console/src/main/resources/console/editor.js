import { ApiError, fetchJson, fetchText, getErrorMessage, parseExactJson } from "./api.js";
import { createDiff, createScope } from "./change-view.js";
import { createElement, getControl, getElement, patchChildren } from "./dom.js";
import { createPreview, createRefusals } from "./preview-view.js";

const NEW_PIPELINE_SOURCE = `pipelines:
  example:
    nodes:
      readings:
        kind: ingestor
        key: sensor
        schema: {sensor: string, value: double}
      output:
        kind: emitter
        inputs: [readings]
        sink: {type: http, url: "http://127.0.0.1:9000/"}
`;

/** The panel that plans a graph file, a revert or a rollback, and commits exactly the plan that it shows. */
export class Editor {
  isOpen = false;
  /** The plan of the panel's current content. @type {Change | undefined} */
  plan;
  /** The request that `plan` is the dry run of. */
  #request = {};
  #needsOverride = false;
  /** The call that drafts the change. */
  #draftPath = "";
  /** Incremented by every edit, so that the response for earlier content is ignored. */
  #version = 0;
  #requestRender;
  #handleCommit;

  /** @param {() => void} requestRender @param {(change: Change) => void} handleCommit */
  constructor(requestRender, handleCommit) {
    this.#requestRender = requestRender;
    this.#handleCommit = handleCommit;
    getElement("source").addEventListener("input", () => this.#discardPlan());
    getElement("reset-state").addEventListener("input", () => this.#discardPlan());
    getElement("override").addEventListener("input", () => this.#updateApplyButton());
    getElement("plan").addEventListener("click", () => this.#planChange());
    getElement("apply").addEventListener("click", () => this.#applyPlan());
    getElement("close-editor").addEventListener("click", () => this.#setOpen(false));
  }

  /** Opens the graph file of `pipelines`, or a template if there are none. @param {string[]} pipelines */
  async editPipelines(pipelines) {
    this.#openPanel(pipelines.length === 0 ? "New pipeline" : `Edit ${pipelines.join(", ")}`, "");
    await this.#runRequest(async () => {
      const query = new URLSearchParams(pipelines.map((name) => ["pipeline", name]));
      const file = await fetchText(`/v1/graph/file?${pipelines.length === 0 ? "pipeline=" : query}`);
      const [revisionLine, revision] = /** @type {string[]} */ (/^revision: (\d+)\n/.exec(file));
      return () => {
        query.set("baseRevision", revision);
        this.#draftPath = `/v1/graph/draft?${query}`;
        getControl("source").value =
          pipelines.length === 0 ? NEW_PIPELINE_SOURCE : file.slice(revisionLine.length);
      };
    });
  }

  /** @param {string} action `revert` or `rollback` @param {number} revision */
  async planUndo(action, revision) {
    const title = `${action === "revert" ? "Revert" : "Roll back to"} revision ${revision}`;
    this.#openPanel(title, `/v1/revisions/${revision}/${action}`);
    getControl("message").value = title;
    await this.#planChange();
  }

  /** @param {string} title @param {string} draftPath */
  #openPanel(title, draftPath) {
    this.#draftPath = draftPath;
    getElement("editor-title").textContent = title;
    getElement("source").hidden = draftPath !== "";
    getControl("source").value = getControl("message").value = "";
    getControl("reset-state").checked = false;
    this.#setOpen(true);
  }

  /** @param {boolean} isOpen */
  #setOpen(isOpen) {
    this.isOpen = isOpen;
    getElement("editor").hidden = !isOpen;
    this.#discardPlan();
  }

  #discardPlan() {
    this.#version++;
    getControl("override").checked = false;
    this.#showReview(undefined, []);
  }

  /** @param {Change | undefined} plan @param {Child[]} content */
  #showReview(plan, content) {
    this.plan = plan;
    getElement("override-label").hidden = !plan || !this.#needsOverride;
    this.#updateApplyButton();
    patchChildren(getElement("review"), content);
    this.#requestRender();
  }

  #updateApplyButton() {
    getControl("apply").disabled = !this.plan || (this.#needsOverride && !getControl("override").checked);
  }

  async #planChange() {
    this.#discardPlan();
    this.#showReview(undefined, [createElement("p.notice.neutral", "Planning…")]);
    /** @type {Record<string, number>} */
    let linesByNodeId = {};
    await this.#runRequest(
      async () => {
        const source = getElement("source").hidden ? undefined : getControl("source").value;
        const { lines, ...draft } = parseExactJson(await fetchText(this.#draftPath, source));
        linesByNodeId = lines ?? {};
        if (draft.operations.length === 0) {
          return () => this.#showReview(undefined, [createElement("p.notice.neutral", "No changes.")]);
        }
        const request = { ...draft, resetState: getControl("reset-state").checked };
        /** @type {Change} */
        const plan = await fetchJson("/v1/changes?dryRun=true", JSON.stringify(request));
        /** @type {Preview | string} */
        const preview = await fetchJson("/v1/previews", JSON.stringify(request)).catch(getErrorMessage);
        return () => {
          this.#request = request;
          this.#needsOverride = typeof preview === "string" || preview.refusals.length > 0;
          this.#showReview(plan, [
            ...createRefusals(preview),
            ...createDiff(plan),
            ...createPreview(preview),
            ...createScope(plan),
          ]);
        };
      },
      (nodeId) => linesByNodeId[nodeId],
    );
  }

  async #applyPlan() {
    const { id, planHash } = /** @type {Change} */ (this.plan);
    const request = { ...this.#request, id, planHash, message: getControl("message").value };
    getControl("apply").disabled = true;
    try {
      const change = await fetchJson("/v1/changes", JSON.stringify(request));
      this.#setOpen(false);
      this.#handleCommit(change);
    } catch (error) {
      if (error instanceof ApiError && [0, 503].includes(error.status)) {
        const notice = `${error.message}. The outcome of change ${id} is unknown. Apply again: it commits at most once.`;
        this.#showReview(this.plan, [createElement("p.notice.warning", notice)]);
      } else {
        this.#showReview(undefined, createErrorNotices(error));
      }
    }
  }

  /**
   * Runs `request`, and then the function that it returns, unless the content has changed meanwhile.
   * @param {() => Promise<() => unknown>} request
   * @param {(nodeId: string) => number | undefined} [findLine]
   */
  async #runRequest(request, findLine) {
    const version = this.#version;
    const showResult = await request().catch(
      (error) => () => this.#showReview(undefined, createErrorNotices(error, findLine)),
    );
    if (version === this.#version) {
      showResult();
    }
  }
}

/** @param {unknown} error @param {(nodeId: string) => number | undefined} [findLine] */
function createErrorNotices(error, findLine) {
  const messages = (error instanceof ApiError ? error.problems : []).map((problem) => {
    const line = problem.line ?? findLine?.(problem.node);
    return [line && `Line ${line}`, problem.node, problem.property, problem.message]
      .filter(Boolean)
      .join(": ");
  });
  return (messages.length > 0 ? messages : [getErrorMessage(error)]).map((message) =>
    createElement("p.notice.error", message),
  );
}

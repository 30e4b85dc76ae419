import { ApiError, fetchExactJson, fetchJson, fetchText, getErrorMessage } from "./api.js";
import { createDiff, createScope, createStateEffects } from "./change-view.js";
import { cancelQuestion, requestConfirmation } from "./dialog.js";
import { createButton, createElement, createPagedList, getControl, getElement } from "./dom.js";
import { DEFAULT_GUARD_DROP, readGuardControls } from "./guard-view.js";
import { createBacklogEffects, createPreview, createRefusals, needsOverride } from "./preview-view.js";
import { getPipeline } from "./routes.js";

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
/** The flags of a change request, which are also the ids of their checkboxes. */
const FLAG_NAMES = ["resetState", "keepWindows", "allowReorder"];
const ERROR_PAGE_SIZE = 20;
/** Starts the detail of a 503 whose change the leader has abandoned before proposing it. */
const NOT_COMMITTED_PREFIX = "The change was not committed: ";
const COMMITTED_STATES = ["committed", "active", "retired"];

/** The panel that plans a graph file, a revert or a rollback, and commits exactly the plan that it shows. */
export class Editor {
  isOpen = false;
  /** The plan of the panel's current content. @type {Change | undefined} */
  plan;
  /** The request that `plan` is the dry run of. */
  #request = {};
  #needsOverride = false;
  /** The result of the Apply in progress. @type {Promise<boolean> | undefined} */
  #pendingApply;
  /** The submitted text of each change whose outcome is not known. @type {Map<string, string | undefined>} */
  #unconfirmedTextsById = new Map();
  /** The call that drafts the change. */
  #draftPath = "";
  /** Whether the draft's base is the editor's own commit, which can follow changes that the text lacks. */
  #isRebased = false;
  /** The graph file as it was opened; undefined for a revert or a rollback. @type {string | undefined} */
  #originalText;
  /** @type {import("./source-view.js").SourceView | undefined} */
  #source;
  /** Incremented by every edit, so that the response for earlier content is ignored. */
  #version = 0;
  #state;
  #requestRender;
  #handleCommit;

  /**
   * @param {import("./cluster-state.js").ClusterState} state
   * @param {() => void} requestRender
   * @param {(change: Change) => void} handleCommit
   */
  constructor(state, requestRender, handleCommit) {
    this.#state = state;
    this.#requestRender = requestRender;
    this.#handleCommit = handleCommit;
    FLAG_NAMES.forEach((name) => getElement(name).addEventListener("input", () => this.#planChange()));
    ["redirectBacklog", "guard-duration", "guard-drop"].forEach((id) =>
      getElement(id).addEventListener("input", () => this.#planChange()),
    );
    getElement("override").addEventListener("input", () => this.render());
    getElement("plan").addEventListener("click", () => this.#planChange());
    getElement("apply").addEventListener("click", () => {
      this.#pendingApply = this.#applyPlan().finally(() => {
        this.#pendingApply = undefined;
        this.render();
      });
      this.render();
    });
    getElement("close-editor").addEventListener("click", () => this.requestClose());
    window.addEventListener("beforeunload", (event) => this.#hasEdits() && event.preventDefault());
  }

  render() {
    const { plan } = this;
    const isPermitted = (plan?.diff ?? []).every(({ node }) => this.#state.mayEdit(getPipeline(node)));
    getElement("guard-drop").hidden = !readGuardControls();
    getElement("apply").hidden = !isPermitted;
    getElement("override-label").hidden = !plan || !this.#needsOverride || !isPermitted;
    getControl("apply").disabled =
      !plan ||
      this.#pendingApply !== undefined ||
      !this.#state.isCurrent() ||
      (this.#needsOverride && !getControl("override").checked);
  }

  /** Closes the panel unless the user keeps its edits, and returns whether it is closed. */
  async requestClose() {
    if (this.#pendingApply) {
      this.#showApplyNotice("neutral", "Applying… The panel stays open until the server has answered.");
      if (!(await this.#pendingApply)) {
        return false;
      }
    }
    const ids = [...this.#unconfirmedTextsById.keys()].join(", ");
    const isConfirmed = ids
      ? await requestConfirmation(
          "Close the editor?",
          "Close",
          `The outcome of change ${ids} is unknown. History lists it if it commits. The editor's content is discarded.`,
        )
      : !this.#hasEdits() ||
        (await requestConfirmation("Discard your edits?", "Discard", "They have not been applied."));
    if (isConfirmed) {
      this.closePanel();
    }
    return isConfirmed;
  }

  /** Closes the panel, and discards its edits without asking. */
  closePanel() {
    this.#setOpen(false);
  }

  /** Looks up the changes whose outcome is unknown, and shows those that have committed. */
  async resolveOutcomes() {
    for (const id of this.#pendingApply ? [] : [...this.#unconfirmedTextsById.keys()]) {
      // A 404 leaves the outcome unknown too, because the request may still arrive.
      const change = await fetchJson(`/v1/changes/${id}`).catch(() => undefined);
      if (
        COMMITTED_STATES.includes(change?.state) &&
        this.#unconfirmedTextsById.has(id) &&
        !this.#pendingApply
      ) {
        this.#showCommit(change);
      }
    }
  }

  /** Opens the graph file of `pipelines` at a node, or a template if there are none. @param {string[]} pipelines @param {string} nodeId */
  async editPipelines(pipelines, nodeId) {
    this.#openPanel(pipelines.length === 0 ? "New pipeline" : `Edit ${pipelines.join(", ")}`, "");
    await this.#runRequest(async () => {
      const query = new URLSearchParams(pipelines.map((name) => ["pipeline", name]));
      const [file, source] = await Promise.all([
        fetchText(`/v1/graph/file?${pipelines.length === 0 ? "pipeline=" : query}`),
        this.#loadSourceView(),
      ]);
      const [revisionLine, revision] = /** @type {string[]} */ (/^revision: (\d+)\n/.exec(file));
      const text = pipelines.length === 0 ? NEW_PIPELINE_SOURCE : file.slice(revisionLine.length);
      query.set("baseRevision", revision);
      const draftPath = `/v1/graph/draft?${query}`;
      const line = (nodeId && (await fetchJson(draftPath, text)).lines[nodeId]) || 1;
      return () => {
        this.#draftPath = draftPath;
        this.#originalText = text;
        getElement("source").hidden = false;
        source.setText(text);
        source.showLine(line, "start");
      };
    });
  }

  /** @param {string} action `revert` or `rollback` @param {number} revision */
  async planUndo(action, revision) {
    if (await this.requestClose()) {
      const title = `${action === "revert" ? "Revert" : "Roll back to"} revision ${revision}`;
      this.#openPanel(title, `/v1/revisions/${revision}/${action}`);
      getControl("message").value = title;
      await this.#planChange();
    }
  }

  async #loadSourceView() {
    if (!this.#source) {
      const [{ SourceView }, schema] = await Promise.all([
        import("./source-view.js"),
        fetchJson("/console/graph.schema.json"),
      ]);
      this.#source ??= new SourceView(
        getElement("source"),
        schema,
        () => this.#discardPlan(),
        () => this.#findErrors(),
      );
    }
    return this.#source;
  }

  #getText() {
    return this.#originalText === undefined ? undefined : this.#source?.getText();
  }

  #hasEdits() {
    return this.#getText() !== this.#originalText;
  }

  /** @param {string} title @param {string} draftPath */
  #openPanel(title, draftPath) {
    this.#isRebased = false;
    this.#draftPath = draftPath;
    getElement("editor-title").textContent = title;
    getControl("message").value = "";
    FLAG_NAMES.forEach((name) => (getControl(name).checked = false));
    getControl("redirectBacklog").value = getControl("guard-duration").value = "";
    getControl("guard-drop").value = DEFAULT_GUARD_DROP;
    this.#setOpen(true);
  }

  /** @param {boolean} isOpen */
  #setOpen(isOpen) {
    this.isOpen = isOpen;
    this.#unconfirmedTextsById.clear();
    this.#originalText = undefined;
    getElement("source").hidden = true;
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
    getElement("review").replaceChildren(...createElement("div", ...content).childNodes);
    this.#requestRender();
  }

  /** Drafts and plans the panel's content. There is no plan if it changes nothing. */
  async #requestPlan() {
    if (this.#isRebased && (await fetchJson(this.#draftPath, this.#originalText)).operations.length > 0) {
      throw new Error("Another change has edited this pipeline. Copy your text, and open the editor again.");
    }
    const { lines = {}, ...draft } = await fetchExactJson(this.#draftPath, this.#getText());
    const redirectBacklog = getControl("redirectBacklog").value;
    const request = {
      ...draft,
      guard: readGuardControls(),
      // The plan lists the key moves, and applying it then needs the override.
      allowKeyMoves: true,
      ...(redirectBacklog ? { redirectBacklog: redirectBacklog === "true" } : {}),
      ...Object.fromEntries(FLAG_NAMES.map((name) => [name, getControl(name).checked])),
    };
    try {
      /** @type {Change | undefined} */
      const plan =
        draft.operations.length === 0
          ? undefined
          : await fetchExactJson("/v1/changes?dryRun=true", JSON.stringify(request));
      return { request, plan };
    } catch (error) {
      getProblems(error).forEach((problem) => (problem.line = findLine(lines, problem)));
      throw error;
    }
  }

  /** @returns {Promise<LocatedMessage[]>} */
  async #findErrors() {
    const problems = this.#hasEdits() ? await this.#requestPlan().then(() => [], getProblems) : [];
    return problems.flatMap((problem) =>
      problem.line ? [{ line: problem.line, text: problem.message }] : [],
    );
  }

  async #planChange() {
    if (!this.#draftPath) {
      return; // The graph file has not been loaded.
    }
    this.#discardPlan();
    this.#showReview(undefined, [createElement("p.notice.neutral", "Planning…")]);
    await this.#runRequest(async () => {
      const { request, plan } = await this.#requestPlan();
      if (!plan) {
        return () => this.#showReview(undefined, [createElement("p.notice.neutral", "No changes.")]);
      }
      /** @type {Preview | string} */
      const preview = await fetchExactJson("/v1/previews", JSON.stringify(request)).catch(getErrorMessage);
      return () => {
        this.#request = { ...request, allowKeyMoves: plan.keyMoves.length > 0 };
        this.#needsOverride = needsOverride(preview) || plan.keyMoves.length > 0;
        this.#showReview(plan, [
          createRefusals(preview),
          ...createStateEffects(plan),
          createBacklogEffects(preview),
          ...createDiff(plan),
          ...createPreview(preview),
          ...createScope(plan),
        ]);
      };
    });
  }

  /** Returns whether the change is known to be committed. */
  async #applyPlan() {
    const { id, planHash } = /** @type {Change} */ (this.plan);
    const request = { ...this.#request, id, planHash, message: getControl("message").value };
    const isRepetition = this.#unconfirmedTextsById.has(id);
    this.#unconfirmedTextsById.set(id, this.#getText());
    this.#showApplyNotice("neutral", "Applying…");
    try {
      this.#showCommit(await fetchJson("/v1/changes", JSON.stringify(request)));
      return true;
    } catch (error) {
      const message = getErrorMessage(error);
      if (error instanceof ApiError && error.status >= 400 && error.status < 500) {
        this.#unconfirmedTextsById.delete(id);
        this.#showError(error);
      } else if (message.startsWith(NOT_COMMITTED_PREFIX) && !isRepetition) {
        this.#unconfirmedTextsById.delete(id);
        this.#showApplyNotice("error", message);
      } else {
        // An earlier request with this id may still arrive, even if this one was not committed.
        this.#showApplyNotice(
          "warning",
          `The outcome of change ${id} is unknown: ${message.replace(NOT_COMMITTED_PREFIX, "")}. Apply again: it commits at most once.`,
        );
      }
      return false;
    }
  }

  /** @param {Change} change */
  #showCommit(change) {
    this.#originalText = this.#unconfirmedTextsById.get(change.id);
    this.#unconfirmedTextsById.delete(change.id);
    cancelQuestion();
    // Text that was typed meanwhile stays open.
    if (this.#hasEdits()) {
      this.#rebaseDraft(change);
      this.#discardPlan();
    } else {
      this.closePanel();
    }
    this.#handleCommit(change);
  }

  /** @param {Change} change */
  #rebaseDraft({ revision, diff }) {
    const { pathname, searchParams } = new URL(this.#draftPath, location.origin);
    searchParams.set("baseRevision", String(revision));
    new Set(diff.map(({ node }) => node.split(".")[0])).forEach((name) =>
      searchParams.append("pipeline", name),
    );
    this.#draftPath = `${pathname}?${searchParams}`;
    this.#isRebased = true;
  }

  /** @param {string} className @param {string} text */
  #showApplyNotice(className, text) {
    const review = getElement("review");
    review.querySelector(".apply-notice")?.remove();
    review.prepend(createElement(`p.notice.apply-notice.${className}`, text));
    review.scrollTop = 0;
    this.render();
  }

  /** @param {unknown} error */
  #showError(error) {
    const problems = getProblems(error);
    const createNotice = (/** @type {Problem} */ { line, node, property, message }) =>
      createElement(
        "p.notice.error",
        Boolean(line) &&
          createButton(".link", `Line ${line}: `, () => this.#source?.showLine(line ?? 1, "center")),
        [node, property, message].filter(Boolean).join(": "),
      );
    const isConflict = error instanceof ApiError && error.status === 409;
    this.#showReview(undefined, [
      problems.length > 0
        ? createPagedList(problems, ERROR_PAGE_SIZE, createNotice)
        : createElement("p.notice.error", getErrorMessage(error)),
      isConflict &&
        createElement(
          "p.muted",
          "Nothing was changed. Plan again; if another change edited the same node, reopen the editor to start from its version.",
        ),
    ]);
    const line = problems.find((problem) => problem.line)?.line;
    if (line) {
      this.#source?.showLine(line, "center");
    }
  }

  /** Runs `request`, and then the function that it returns, unless the content has changed meanwhile. @param {() => Promise<() => unknown>} request */
  async #runRequest(request) {
    const version = this.#version;
    const showResult = await request().catch((error) => () => this.#showError(error));
    if (version === this.#version) {
      showResult();
    }
  }
}

/** @param {unknown} error */
function getProblems(error) {
  return error instanceof ApiError ? error.problems : [];
}

/** Returns the line of the problem's property, or of the closest enclosing one. @param {Record<string, number>} lines @param {Problem} problem */
function findLine(lines, { node, property }) {
  let path = `${node}.${property}`;
  while (!Object.hasOwn(lines, path) && path.length > node.length) {
    path = path.replace(/[.[][^.[]*$/, "");
  }
  return lines[path];
}

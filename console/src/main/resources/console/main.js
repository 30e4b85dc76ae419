import { ApiError, getErrorMessage, hasToken, removeToken, StaleTokenError, storeToken } from "./api.js";
import { ClusterState, MAX_AGE_MILLISECONDS } from "./cluster-state.js";
import {
  addCommandListener,
  createElement,
  createLink,
  getControl,
  getElement,
  patchChildren,
} from "./dom.js";
import { Editor } from "./editor.js";
import { formatDuration } from "./format.js";
import { GraphPage } from "./graph-page.js";
import { HistoryPage } from "./history-page.js";
import { NodePage } from "./node-page.js";
import { ReplaysPage } from "./replays-page.js";
import { createNodeUrl, readRoute } from "./routes.js";
import { describeOutage, getServerState, renderServers, runServerCommand } from "./servers-page.js";

const POLL_INTERVAL_MILLISECONDS = 1500;
const CLOCK_INTERVAL_MILLISECONDS = 1000;
const MAX_ALERT_COUNT = 3;
const SIGN_OUT_REASON_KEY = "penstock.signOutReason";
const PAGE_TITLES = { graph: "Graph", history: "History", replays: "Replays", servers: "Servers" };

const state = new ClusterState();
const editor = new Editor(
  state,
  renderApplication,
  (change) => (location.hash = `#/history/${change.revision}`),
);
const graphPage = new GraphPage(state, editor);
const historyPage = new HistoryPage(state);
/** @type {Record<string, {render: () => void}>} */
const pages = {
  graph: graphPage,
  node: new NodePage(state),
  history: historyPage,
  replays: new ReplaysPage(state),
  servers: { render: () => renderServers(state) },
};
let isPolling = false;
let pollError = sessionStorage.getItem(SIGN_OUT_REASON_KEY) ?? "";
sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
/** When polling last began or resumed, by `performance.now`. A hidden tab does not poll. */
let resumeTime = 0;

function renderApplication() {
  const { identity } = state;
  getElement("login").hidden = identity !== undefined;
  getElement("application").hidden = !identity;
  if (!identity) {
    getElement("login-error").textContent = pollError;
    return;
  }
  const { page } = readRoute();
  patchChildren(
    getElement("navigation"),
    Object.entries(PAGE_TITLES).map(([name, title]) => createLink("", `#/${name}`, name === page, title)),
  );
  Object.keys(pages).forEach((name) => (getElement(`${name}-page`).hidden = name !== page));
  const scopes = identity.scopes.length > 0 ? ` of ${identity.scopes.join(", ")}` : "";
  getElement("identity").textContent = `${identity.name} (${identity.role}${scopes})`;
  getElement("application").classList.toggle("stale", !state.isCurrent());
  renderSummary(identity);
  pages[page]?.render();
}

/** Shows what is known of the cluster in the header, and its problems below it. @param {Identity} identity */
function renderSummary(identity) {
  const { status, leaderlessServers } = state;
  const isCurrent = state.isCurrent();
  const servers = leaderlessServers ?? status.servers;
  const upCount = servers.filter(
    (server) => (leaderlessServers ? server.state : getServerState(status, server)) === "up",
  ).length;
  getElement("summary").textContent = leaderlessServers
    ? `No leader · ${upCount} of ${servers.length} servers reachable`
    : isCurrent
      ? `Revision ${status.revision} · ${upCount} of ${servers.length} servers up`
      : "State unknown";
  const age = state.getAgeMilliseconds();
  const isOverdue = Number.isFinite(age) && performance.now() - resumeTime > MAX_AGE_MILLISECONDS;
  const cause = pollError || (isOverdue ? `The server ${identity.server} does not answer` : "Loading");
  const outage = isCurrent && describeOutage(status);
  const errors = [...state.problems].filter(([, health]) => health.severity === "error");
  document.title = errors.length > 0 ? `(${errors.length}) Penstock` : "Penstock";
  patchChildren(getElement("alerts"), [
    (!isCurrent || pollError !== "") &&
      createElement(
        "p.error",
        `${cause}.`,
        !isCurrent &&
          Number.isFinite(age) &&
          ` The figures below are ${formatDuration(Math.round(age / 1000) * 1000)} old, and editing is disabled.`,
        ...(isCurrent ? [] : createOtherConsoleLinks(identity)),
      ),
    outage && createLink(".warning", "#/servers", false, outage),
    ...status.servers
      .filter((server) => isCurrent && server.slow)
      .slice(0, MAX_ALERT_COUNT)
      .map(({ name, slow }) => createLink(".warning", "#/servers", false, `${name} is slow: ${slow?.cause}`)),
    ...errors
      .slice(0, MAX_ALERT_COUNT)
      .map(([id, health]) =>
        createLink(
          ".error.truncate",
          createNodeUrl(id),
          false,
          createElement("strong", id),
          `: ${health.detail}`,
        ),
      ),
    errors.length > MAX_ALERT_COUNT &&
      createLink(".error", "#/graph", false, `and ${errors.length - MAX_ALERT_COUNT} more nodes with errors`),
  ]);
}

/** Returns links to the consoles of a few other servers. @param {Identity} identity */
function createOtherConsoleLinks({ server }) {
  const { status, leaderlessServers } = state;
  const isUp = (/** @type {ServerStatus} */ other) =>
    (leaderlessServers?.find(({ name }) => name === other.name)?.state ?? getServerState(status, other)) ===
    "up";
  const others = status.servers
    .filter((other) => other.name !== server && other.addresses.http && isUp(other))
    .slice(0, MAX_ALERT_COUNT);
  return others.flatMap(({ name, addresses }, index) => [
    index === 0 ? " Try the console of " : ", ",
    createLink("", `${location.protocol}//${addresses.http.replace(/^https?:\/\//, "")}/`, false, name),
  ]);
}

/** Runs `load` and shows its result or its error. @param {() => Promise<void>} load */
async function loadAndRender(load) {
  try {
    await load();
    pollError = "";
  } catch (error) {
    if (error instanceof StaleTokenError) {
      return;
    }
    pollError = getErrorMessage(error);
    if (error instanceof ApiError && [401, 403].includes(error.status)) {
      removeToken();
      if (state.identity) {
        // The reload drops the draft, an open dialog and every response that this token has received.
        sessionStorage.setItem(SIGN_OUT_REASON_KEY, pollError);
        editor.closePanel();
        location.reload();
        return;
      }
    }
  }
  renderApplication();
}

async function loadHistory() {
  if (readRoute().page === "history") {
    await historyPage.refresh();
  }
}

async function pollCluster() {
  if (isPolling) {
    return;
  }
  isPolling = true;
  while (hasToken()) {
    if (!document.hidden) {
      await loadAndRender(async () => {
        await state.refresh();
        await editor.resolveOutcomes();
        await loadHistory();
      });
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLISECONDS));
  }
  isPolling = false;
}

function handleNavigation() {
  const { page, subject } = readRoute();
  if (!Object.hasOwn(pages, page)) {
    history.replaceState(null, "", "#/graph");
    if (page === "revert" || page === "rollback") {
      editor.planUndo(page, Number(subject));
    }
  }
  if (state.identity) {
    renderApplication();
  }
  if (state.identity && page === "history") {
    loadAndRender(loadHistory);
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getControl("token").value.trim());
  getControl("token").value = "";
  state.identity = undefined;
  pollError = "";
  renderApplication();
  pollCluster();
});
getElement("sign-out").addEventListener("click", async () => {
  if (await editor.requestClose()) {
    removeToken();
    location.reload();
  }
});
// A server that hangs answers no poll, so the age of the figures needs its own clock.
setInterval(() => state.identity && !state.isCurrent() && renderApplication(), CLOCK_INTERVAL_MILLISECONDS);
document.addEventListener("visibilitychange", () => (resumeTime = performance.now()));
addCommandListener("servers", runServerCommand);
window.addEventListener("hashchange", handleNavigation);
getElement("login").hidden = hasToken();
getElement("login-error").textContent = pollError;
handleNavigation();
pollCluster();

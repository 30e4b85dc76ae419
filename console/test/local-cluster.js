import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const PENSTOCK = fileURLToPath(new URL("../../bin/penstock", import.meta.url));

const MAX_LOG_LENGTH = 4000;
const DELIVERY_TIMEOUT_MILLISECONDS = 60_000;

/** Starts data servers, one control server and an HTTP sink that rejects the path `/rejecting`. */
export async function startCluster(dataServerCount = 3) {
  const directory = await mkdtemp(join(tmpdir(), "penstock-console-"));
  const runLocalCommand = (/** @type {string[]} */ ...options) =>
    promisify(execFile)(PENSTOCK, ["local", ...options, "--dir", directory]);
  await runLocalCommand("start", "--controllers", "1", "--servers", String(dataServerCount));
  /** @type {{token: string, servers: {name: string, roles: string[], url: string, pid: number}[]}} */
  const { token, servers } = JSON.parse(await readFile(join(directory, "cluster.json"), "utf8"));
  const { url } = servers.find((server) => server.roles.includes("control")) ?? servers[0];
  /** The bodies that the sink has received at each path. @type {Record<string, string>} */
  const deliveries = {};
  const sink = createServer(async (request, response) => {
    const body = await text(request).catch(() => "");
    deliveries[String(request.url)] = (deliveries[String(request.url)] ?? "") + body;
    response.writeHead(request.url === "/rejecting" ? 403 : 200).end();
    sink.emit("delivery");
  }).listen(0, "127.0.0.1");
  await once(sink, "listening");

  /** Returns the response's text. @param {string} path @param {object} [body] */
  async function callApi(path, body) {
    const response = await fetch(url + path, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: JSON.stringify(body),
    });
    const content = await response.text();
    if (!response.ok) {
      throw new Error(`${path} failed: status=${response.status}, body=${content}`);
    }
    return content;
  }

  return {
    url,
    token,
    servers,
    callApi,
    deliveries,
    /** @param {string} path @param {string} content */
    async waitForDelivery(path, content) {
      const signal = AbortSignal.timeout(DELIVERY_TIMEOUT_MILLISECONDS);
      while (!deliveries[path]?.includes(content)) {
        await once(sink, "delivery", { signal });
      }
    },
    /** @param {string} name */
    revokeToken: (name) =>
      fetch(`${url}/v1/tokens/${name}`, { method: "DELETE", headers: { Authorization: `Bearer ${token}` } }),
    readLogs: async () =>
      (
        await Promise.all(
          servers.map(
            async ({ name }) =>
              `${name}:\n${(await readFile(join(directory, "logs", `${name}.log`), "utf8")).slice(-MAX_LOG_LENGTH)}`,
          ),
        )
      ).join("\n"),
    /** Runs a command against the cluster, and returns its standard output. @param {string[]} options */
    runCommand: async (...options) =>
      (await promisify(execFile)(PENSTOCK, [...options, "--cluster", directory])).stdout,
    sinkUrl: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (sink.address()).port}`,
    /** @param {string} message @param {Record<string, object>} definitions by node id */
    putNodes: (message, definitions) =>
      callApi("/v1/changes", {
        id: crypto.randomUUID(),
        message,
        operations: Object.entries(definitions).map(([node, definition]) => ({
          op: "put",
          node,
          definition,
        })),
      }),
    async stop() {
      await runLocalCommand("stop");
      sink.close().closeAllConnections();
      await rm(directory, { recursive: true });
    },
  };
}

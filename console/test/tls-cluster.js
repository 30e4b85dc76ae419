// Three servers from `cluster init`, which speak HTTPS and have both roles. Each resolves the others' names
// through its own hosts file to a proxy for that pair, so that a test can cut one off in both directions.

import { execFile, spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { request } from "node:https";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { PENSTOCK } from "./local-cluster.js";

const NAMES = ["a", "b", "c"];
const POLL_INTERVAL_MILLISECONDS = 100;
const START_TIMEOUT_MILLISECONDS = 120_000;

/** Returns loopback ports that were free a moment ago. @param {number} count */
async function findFreePorts(count) {
  const listeners = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(listeners.map((listener) => once(listener, "listening")));
  const ports = listeners.map(
    (listener) => /** @type {import("node:net").AddressInfo} */ (listener.address()).port,
  );
  await Promise.all(listeners.map((listener) => once(listener.close(), "close")));
  return ports;
}

/**
 * Forwards `address` to 127.0.0.1. While `isCut`, bytes wait, as they would for TCP's retransmission.
 * @param {string} address @param {number} port @param {() => boolean} isCut
 */
function startProxy(address, port, isCut) {
  return createServer({ noDelay: true }, (client) => {
    const target = connect({ host: "127.0.0.1", port, noDelay: true });
    forwardBytes(client, target, isCut);
    forwardBytes(target, client, isCut);
  }).listen(port, address);
}

/** @param {import("node:net").Socket} source @param {import("node:net").Socket} target @param {() => boolean} isCut */
async function forwardBytes(source, target, isCut) {
  source.on("error", () => target.destroy());
  try {
    for await (const bytes of source) {
      while (isCut()) {
        await setTimeout(POLL_INTERVAL_MILLISECONDS);
      }
      target.write(bytes);
    }
    target.end();
  } catch {
    target.destroy();
  }
}

export async function startTlsCluster() {
  const directory = await mkdtemp(join(tmpdir(), "penstock-console-"));
  const hosts = NAMES.map((name) => `${name}=${name}.localhost`).join(",");
  await promisify(execFile)(PENSTOCK, [
    "cluster",
    "init",
    `--dir=${directory}`,
    `--control=${hosts}`,
    `--data=${hosts}`,
    `--data-directory=${directory}/data`,
  ]);
  const { token, caCertificate } = JSON.parse(await readFile(join(directory, "cluster.json"), "utf8"));
  const freePorts = await findFreePorts(3 * NAMES.length);
  const ports = Object.fromEntries(NAMES.map((name) => [name, freePorts.splice(0, 3)]));
  let isolatedName = "";
  /** @type {import("node:net").Server[]} */
  const proxies = [];
  /** @type {import("node:child_process").ChildProcess[]} */
  const processes = [];
  const keyHashes = [];
  for (const [index, name] of NAMES.entries()) {
    const getPath = (/** @type {string} */ file) => join(directory, "servers", name, file);
    const proxyAddress = `127.0.0.${2 + index}`;
    for (const peer of NAMES.filter((other) => other !== name)) {
      proxies.push(startProxy(proxyAddress, ports[peer][0], () => [name, peer].includes(isolatedName)));
    }
    await writeFile(
      getPath("hosts"),
      NAMES.map((peer) => `${peer === name ? "127.0.0.1" : proxyAddress} ${peer}.localhost\n`).join("") +
        "127.0.0.1 localhost\n",
    );
    const configuration = (await readFile(getPath("server.yaml"), "utf8"))
      .replace(/(\w)\.localhost:7400/g, (_, peer) => `${peer}.localhost:${ports[peer][0]}`)
      .replace(/: 740(\d)$/gm, (_, offset) => `: ${ports[name][Number(offset)]}`);
    await writeFile(getPath("server.yaml"), `${configuration}bindHost: 127.0.0.1\n`);
    const { publicKey } = new X509Certificate(await readFile(getPath("server.crt")));
    keyHashes.push(
      createHash("sha256")
        .update(publicKey.export({ type: "spki", format: "der" }))
        .digest("base64"),
    );
    processes.push(
      spawn(PENSTOCK, ["server", "--bootstrap", `--config=${getPath("server.yaml")}`], {
        stdio: "ignore",
        env: { ...process.env, PENSTOCK_JAVA_OPTS: `-Djdk.net.hosts.file=${getPath("hosts")}` },
      }),
    );
  }

  /** Calls a server, whose certificate must be the authority's for its name. @param {string} name @param {string} path @param {object} [body] */
  async function callApi(name, path, body) {
    const call = request({
      host: "127.0.0.1",
      port: ports[name][1],
      servername: `${name}.localhost`,
      ca: caCertificate,
      path,
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${token}` },
    });
    const [response] = await once(call.end(JSON.stringify(body)), "response");
    return JSON.parse(await text(response));
  }

  async function stop() {
    isolatedName = "";
    const running = processes.filter((child) => child.kill("SIGKILL"));
    await Promise.all(running.map((child) => once(child, "exit")));
    proxies.forEach((proxy) => proxy.close());
    await rm(directory, { recursive: true });
  }

  const deadline = Date.now() + START_TIMEOUT_MILLISECONDS;
  for (const name of NAMES) {
    const countServers = async () =>
      (await callApi(name, "/v1/cluster")).servers.filter(
        (/** @type {ServerStatus} */ { state }) => state === "up",
      ).length;
    while ((await countServers().catch(() => 0)) < NAMES.length) {
      if (Date.now() > deadline) {
        await stop();
        throw new Error(`The cluster did not start: timeoutMilliseconds=${START_TIMEOUT_MILLISECONDS}`);
      }
      await setTimeout(POLL_INTERVAL_MILLISECONDS);
    }
  }
  return {
    token,
    callApi,
    stop,
    urls: Object.fromEntries(NAMES.map((name) => [name, `https://${name}.localhost:${ports[name][1]}`])),
    /** Makes Chromium trust these servers' keys, and no other unknown certificate. */
    browserOptions: [
      `--ignore-certificate-errors-spki-list=${keyHashes.join(",")}`,
      "--host-resolver-rules=MAP *.localhost 127.0.0.1",
    ],
    /** Cuts a server off from the others, or heals the network if `name` is empty. @param {string} name */
    isolateServer: (name) => void (isolatedName = name),
  };
}

const TOKEN_KEY = "penstock.token";
const READ_TIMEOUT_MILLISECONDS = 10_000;
/** A change may prepare for 10 s and more, and then waits for 10 s for its activation. */
const WRITE_TIMEOUT_MILLISECONDS = 75_000;
/** A string of a JSON text, and the colon that makes it a key. */
const JSON_STRING = /"[^"\\]*(?:\\.[^"\\]*)*"(\s*:)?/g;

/** An error response. `status` is 0 if the server did not answer. */
export class ApiError extends Error {
  /** @param {number} status @param {{detail?: string, problems?: Problem[], servers?: ServerStatus[]}} body */
  constructor(status, body) {
    super(body.detail ?? `The server answered with status ${status}`);
    this.status = status;
    this.problems = body.problems ?? [];
    this.servers = body.servers;
  }
}

/** The response belongs to a token that another sign-in has replaced. */
export class StaleTokenError extends Error {
  constructor() {
    super("The token was replaced during the request");
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Keeps the token until the tab is closed. @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Sends a GET request, or a POST request if `body` is given. @param {string} path @param {string} [body] */
export async function fetchText(path, body) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  let response, text;
  try {
    response = await fetch(path, {
      method: body === undefined ? "GET" : "POST",
      headers: { Authorization: `Bearer ${encodeURI(token ?? "")}` },
      body,
      signal: AbortSignal.timeout(
        body === undefined ? READ_TIMEOUT_MILLISECONDS : WRITE_TIMEOUT_MILLISECONDS,
      ),
    });
    text = await response.text();
  } catch {
    throw new ApiError(0, { detail: "The server does not answer" });
  }
  if (hasToken() && token !== sessionStorage.getItem(TOKEN_KEY)) {
    throw new StaleTokenError();
  }
  if (!response.ok) {
    const isJson = response.headers.get("Content-Type")?.includes("json");
    throw new ApiError(response.status, isJson ? JSON.parse(text) : {});
  }
  return text;
}

/** @param {string} path @param {string} [body] @returns {Promise<any>} */
export async function fetchJson(path, body) {
  return JSON.parse(await fetchText(path, body));
}

/** A number that JavaScript would write differently, such as the double 1.0 or a 64-bit integer. */
export class ExactNumber extends Number {
  #text;

  /** @param {string} text */
  constructor(text) {
    super(text);
    this.#text = text;
  }

  toString() {
    return this.#text;
  }

  toJSON() {
    return JSON.rawJSON(this.#text);
  }
}

/** Parses JSON that holds definitions or records, whose numbers keep their text and whose keys their order. @param {string} text */
export function parseExactJson(text) {
  if (!JSON.rawJSON) {
    throw new Error("This browser rounds 64-bit integers. Use Chrome 114, Firefox 135, Safari 18.4 or later");
  }
  // An object lists its integer-like keys first, so each key has a prefix while it is parsed.
  const prefixed = text.replace(JSON_STRING, (token, colon) => (colon ? `"_${token.slice(1)}` : token));
  return JSON.parse(prefixed, (_, value, { source } = { source: "" }) => {
    if (typeof value === "number" && String(value) !== source) {
      return new ExactNumber(source);
    }
    return value?.constructor === Object ? removeKeyPrefixes(value) : value;
  });
}

/** Returns an object that lists its keys in the order of `prefixed`. @param {object} prefixed */
function removeKeyPrefixes(prefixed) {
  const entries = Object.entries(prefixed).map(([key, value]) => [key.slice(1), value]);
  const keys = entries.map(([key]) => key);
  const object = Object.fromEntries(entries);
  return Object.keys(object).every((key, index) => key === keys[index])
    ? object
    : new Proxy(object, { ownKeys: () => keys });
}

/** @param {string} path @param {string} [body] @returns {Promise<any>} */
export async function fetchExactJson(path, body) {
  return parseExactJson(await fetchText(path, body));
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** `crypto.randomUUID` is unavailable over plain HTTP. */
export function createCommandId() {
  return `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;
}

const TOKEN_KEY = "penstock.token";
const REQUEST_TIMEOUT_MILLISECONDS = 30_000;

/** An error response. `status` is 0 if the server did not answer. */
export class ApiError extends Error {
  /** @param {number} status @param {{detail?: string, problems?: Problem[]}} body */
  constructor(status, body) {
    super(body.detail ?? `The server answered with status ${status}`);
    this.status = status;
    this.problems = body.problems ?? [];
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
  let response, text;
  try {
    response = await fetch(path, {
      method: body === undefined ? "GET" : "POST",
      headers: { Authorization: `Bearer ${encodeURI(sessionStorage.getItem(TOKEN_KEY) ?? "")}` },
      body,
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
    });
    text = await response.text();
  } catch {
    throw new ApiError(0, { detail: "The server does not answer" });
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

/**
 * Parses JSON that holds definitions or records. A number that JavaScript would alter, such as the double 1.0 or
 * a 64-bit integer, keeps its text, which JSON.stringify writes again.
 * @param {string} text
 */
export function parseExactJson(text) {
  return JSON.parse(text, (_, value, /** @type {{source: string} | undefined} */ context = undefined) =>
    typeof value === "number" && context && String(value) !== context.source
      ? JSON.rawJSON(context.source)
      : value,
  );
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

import { getErrorMessage } from "./api.js";

/** Shorter than a poll, so that the next one repeats a failed request. */
const RETRY_DELAY_MILLISECONDS = 1000;

/** Loads the parts of a view that need requests of their own, with one request in flight for each. */
export class SectionLoader {
  #requestRender;
  /** The latest request of each section. @type {Map<string, {subject: string, version: unknown, isPending: boolean, retryTime?: number, value?: any, error?: string}>} */
  #requests = new Map();

  /** @param {() => void} requestRender */
  constructor(requestRender) {
    this.#requestRender = requestRender;
  }

  /** @param {string} section */
  getValue(section) {
    return this.#requests.get(section)?.value;
  }

  /**
   * Returns a section's latest response for `subject`, and requests it again if `version` has changed or it has failed.
   * @param {string} section @param {string} subject @param {unknown} version
   * @param {(previous: any) => Promise<unknown>} load receives the subject's previous response
   */
  loadSection(section, subject, version, load) {
    const latest = this.#requests.get(section);
    const isSameSubject = latest?.subject === subject;
    const isRetryDue = performance.now() >= (latest?.retryTime ?? Infinity);
    if (isSameSubject && (latest.isPending || (latest.version === version && !isRetryDue))) {
      return latest;
    }
    const request = {
      subject,
      version,
      isPending: true,
      value: isSameSubject ? latest.value : undefined,
      error: isSameSubject ? latest.error : undefined,
    };
    this.#requests.set(section, request);
    load(request.value)
      .then(
        (value) => ({ value, error: undefined }),
        (error) => ({
          value: undefined,
          error: getErrorMessage(error),
          retryTime: performance.now() + RETRY_DELAY_MILLISECONDS,
        }),
      )
      .then((result) => {
        Object.assign(request, result, { isPending: false });
        this.#requestRender();
      });
    return request;
  }
}

// PENSTOCK_SCREENSHOTS names a directory for screenshots, and PENSTOCK_CHROMIUM the browser's executable.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

/** The failed requests that the tests cause. */
const EXPECTED_ERROR = /status of (40[01349]|503)|net::ERR_/;

/**
 * Opens a page in Chromium, and returns it with the steps that the tests share.
 * @param {string[]} origins the only ones that the page may call
 * @param {string[]} [options] for Chromium
 */
export async function startBrowser(origins, options = []) {
  const browser = await chromium.launch({
    executablePath:
      process.env.PENSTOCK_CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", ...options],
  });
  const page = await browser.newPage({ viewport: { width: 1280, height: 840 } });
  /** Script errors, security policy violations and requests to other origins. @type {string[]} */
  const violations = [];
  page.on("dialog", (dialog) => dialog.accept());
  page.on("pageerror", (error) => violations.push(String(error.stack)));
  page.on(
    "console",
    (message) =>
      message.type() === "error" && !EXPECTED_ERROR.test(message.text()) && violations.push(message.text()),
  );
  page.on(
    "request",
    (request) => origins.includes(new URL(request.url()).origin) || violations.push(request.url()),
  );

  /** Returns the editor's whole text, of which the page holds only the visible lines. */
  const getSource = () =>
    page.locator(".cm-editor").evaluate(async (editor) => {
      const { EditorView } = await import("@codemirror/view");
      return EditorView.findFromDOM(/** @type {HTMLElement} */ (editor))?.state.doc.toString() ?? "";
    });

  /** @param {string} text */
  async function replaceSource(text) {
    await page.getByLabel("Graph file").press("ControlOrMeta+a");
    await page.keyboard.press("Delete");
    await page.keyboard.insertText(text);
  }

  /** @param {string} token */
  async function signIn(token) {
    await page.getByLabel("Token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.locator("#application:visible, #login-error:not(:empty)").first().waitFor();
  }

  return {
    page,
    violations,
    getSource,
    replaceSource,
    /**
     * Prints the page and the servers' logs after a failed test, and reloads the page, so that no open panel fails the next one.
     * @param {object} context the test's @param {() => Promise<string>} readLogs
     */
    async recoverFromFailure(context, readLogs) {
      if ("error" in context && context.error) {
        console.error(`${page.url()}\n${await page.innerText("body")}\n${await readLogs()}`);
        await page.unrouteAll({ behavior: "ignoreErrors" });
        await page.reload();
      }
    },
    close: () => browser.close(),
    /** @param {string} selector @param {string | RegExp} [hasText] */
    waitForElement: (selector, hasText) => page.locator(selector, { hasText }).first().waitFor(),
    /** @param {string} name */
    async saveScreenshot(name) {
      if (process.env.PENSTOCK_SCREENSHOTS) {
        await setTimeout(300); // The canvas is drawn on later animation frames.
        await page.screenshot({ path: join(process.env.PENSTOCK_SCREENSHOTS, `${name}.png`) });
      }
    },
    signIn,
    /** Loads the console without any earlier state, and signs in. @param {string} url @param {string} token @param {string} fragment */
    async openSession(url, token, fragment) {
      // A running console reloads itself once its token is gone, which would abort the test's navigation.
      await page.route(`${url}/empty`, (route) => route.fulfill({ contentType: "text/html" }), { times: 1 });
      await page.goto(`${url}/empty`);
      await page.evaluate(() => sessionStorage.clear());
      await page.goto(url);
      await signIn(token);
      await page.goto(`${url}/#/${fragment}`);
    },
    /** Opens the editor, replaces text and plans the result. @param {string | RegExp} oldText @param {string} newText */
    async planEdit(oldText, newText, button = "#edit") {
      await page.click(button);
      await page.locator(".cm-content").waitFor();
      await replaceSource((await getSource()).replace(oldText, newText));
      await page.click("#plan");
    },
    /** Applies the plan. A preview that has reached the server's time limit needs the override. */
    async applyPlan() {
      await page.locator("#review h3").first().waitFor();
      const timeoutNotice =
        /^There is no preview\. The preview (is unavailable: no result within|reached its limit after) \d+ /;
      if ((await page.getByText(timeoutNotice).count()) > 0) {
        const otherErrors = page.locator("#review .notice.error", { hasNotText: timeoutNotice });
        assert.deepEqual(await otherErrors.allTextContents(), []);
        await page.check("#override");
      }
      await page.click("#apply");
    },
    async discardEdit() {
      await page.click("#close-editor");
      await page.click("#confirm");
      await page.locator("#editor").waitFor({ state: "hidden" });
    },
  };
}

import { getErrorMessage } from "./api.js";
import { createElement, getElement } from "./dom.js";

/** Resolves the latest question. @type {(isConfirmed: boolean) => void} */
let resolveQuestion = () => {};

export function cancelQuestion() {
  /** @type {HTMLDialogElement} */ (getElement("dialog")).close();
  resolveQuestion(false);
}

/**
 * Shows a modal question, and resolves to whether the user chose `actionLabel`. It cancels an open question.
 * @param {string} title @param {string} actionLabel @param {Child[]} content
 * @returns {Promise<boolean>}
 */
export function requestConfirmation(title, actionLabel, ...content) {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("dialog"));
  getElement("dialog-content").replaceChildren(createElement("h2", title), createElement("div", ...content));
  getElement("confirm").textContent = actionLabel;
  resolveQuestion(false);
  // `close` fires on a later frame, when the dialog may already show the next question.
  dialog.onsubmit = (event) => {
    event.preventDefault();
    dialog.close();
    resolveQuestion(event.submitter?.id === "confirm");
  };
  dialog.onclose = () => dialog.open || resolveQuestion(false);
  dialog.showModal();
  return new Promise((resolve) => (resolveQuestion = resolve));
}

/**
 * Runs a command once the user has confirmed it, and asks again with the error while it fails.
 * @param {string} title @param {string} actionLabel @param {Child[]} content @param {() => Promise<unknown>} runCommand
 */
export async function confirmCommand(title, actionLabel, content, runCommand) {
  /** @type {Child} */
  let failure = false;
  while (await requestConfirmation(title, actionLabel, failure, ...content)) {
    try {
      await runCommand();
      return;
    } catch (error) {
      failure = createElement("p.notice.error", getErrorMessage(error));
    }
  }
}

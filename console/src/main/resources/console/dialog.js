import { createElement, getElement } from "./dom.js";

/**
 * Shows a modal question, and resolves to whether the user chose `actionLabel`.
 * @param {string} title @param {string} actionLabel @param {Child[]} content
 * @returns {Promise<boolean>}
 */
export function requestConfirmation(title, actionLabel, ...content) {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("dialog"));
  getElement("dialog-content").replaceChildren(createElement("h2", title), createElement("div", ...content));
  getElement("confirm").textContent = actionLabel;
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) =>
    dialog.addEventListener("close", () => resolve(dialog.returnValue === "confirm"), { once: true }),
  );
}

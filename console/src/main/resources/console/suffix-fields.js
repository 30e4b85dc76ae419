import { getErrorMessage } from "./api.js";
import { createElement, createField } from "./dom.js";

/** The id suffixes of a replay. They are hidden, and not sent, until a refusal asks for them. */
export class SuffixFields {
  #idSuffix = createField("Id suffix. Leave it empty if the sink has nothing of these records.", {
    placeholder: "/text",
  });
  #inputSuffixes = createField("Input suffixes, separated by spaces", { placeholder: "NODE/INPUT=SUFFIX" });
  element = createElement("div", this.#idSuffix.label, this.#inputSuffixes.label);

  constructor() {
    this.#idSuffix.label.hidden = this.#inputSuffixes.label.hidden = true;
  }

  /** @param {unknown} error */
  showIfRequired(error) {
    this.#idSuffix.label.hidden &&= !getErrorMessage(error).includes("idSuffix");
    this.#inputSuffixes.label.hidden &&= !getErrorMessage(error).includes("inputSuffixes");
  }

  getProperties() {
    const entries = (this.#inputSuffixes.input.value.match(/\S+/g) ?? []).map((entry) => {
      const match = /^([^=]+)=(.*)$/.exec(entry);
      if (!match) {
        throw new Error(`Expected an input suffix of the form NODE/INPUT=SUFFIX, but found ${entry}`);
      }
      return match.slice(1);
    });
    return {
      idSuffix: this.#idSuffix.label.hidden ? undefined : this.#idSuffix.input.value,
      inputSuffixes: entries.length > 0 ? Object.fromEntries(entries) : undefined,
    };
  }
}

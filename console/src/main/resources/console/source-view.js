// The text of a graph file in CodeMirror. The page loads this module when it is first needed.

import { acceptCompletion, autocompletion } from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap, indentWithTab } from "@codemirror/commands";
import {
  bracketMatching,
  defaultHighlightStyle,
  StreamLanguage,
  syntaxHighlighting,
} from "@codemirror/language";
import { yaml } from "@codemirror/legacy-modes/mode/yaml";
import { linter, lintGutter } from "@codemirror/lint";
import { searchKeymap } from "@codemirror/search";
import { EditorState } from "@codemirror/state";
import {
  drawSelection,
  EditorView,
  highlightActiveLine,
  hoverTooltip,
  keymap,
  lineNumbers,
} from "@codemirror/view";
import { createElement } from "./dom.js";
import { findProperties } from "./schema-completion.js";

const THEME = EditorView.theme({
  "&": { height: "100%", fontSize: "12px" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { fontFamily: "var(--monospace)", lineHeight: "1.55" },
  ".cm-tooltip": { maxWidth: "360px" },
  ".description": { padding: "3px 8px" },
});

export class SourceView {
  #view;
  #extensions;

  /**
   * @param {HTMLElement} container
   * @param {JsonSchema} schema
   * @param {() => void} handleEdit
   * @param {() => Promise<LocatedMessage[]>} findErrors runs when typing pauses
   */
  constructor(container, schema, handleEdit, findErrors) {
    this.#extensions = [
      lineNumbers(),
      lintGutter(),
      history(),
      drawSelection(),
      highlightActiveLine(),
      bracketMatching(),
      StreamLanguage.define(yaml),
      syntaxHighlighting(defaultHighlightStyle),
      autocompletion({ override: [(context) => completeText(schema, context)] }),
      hoverTooltip((view, position) => describeProperty(schema, view.state, position)),
      linter(async ({ state }) => (await findErrors()).map((error) => createDiagnostic(state, error))),
      keymap.of([
        { key: "Tab", run: acceptCompletion },
        indentWithTab,
        ...defaultKeymap,
        ...historyKeymap,
        ...searchKeymap,
      ]),
      EditorView.updateListener.of((update) => update.docChanged && handleEdit()),
      EditorView.contentAttributes.of({ "aria-label": "Graph file" }),
      THEME,
    ];
    // In a shadow root CodeMirror adopts its style sheets, which the security policy permits.
    this.#view = new EditorView({ parent: container.attachShadow({ mode: "open" }) });
  }

  getText() {
    return this.#view.state.doc.toString();
  }

  /** Replaces the text and its undo history. @param {string} text */
  setText(text) {
    this.#view.setState(EditorState.create({ doc: text, extensions: this.#extensions }));
  }

  /** Moves the cursor to a line, counted from 1. @param {number} number @param {"start" | "center"} alignment */
  showLine(number, alignment) {
    const { from } = getLineRange(this.#view.state, number);
    this.#view.dispatch({
      selection: { anchor: from },
      effects: EditorView.scrollIntoView(from, { y: alignment }),
    });
    this.#view.focus();
  }
}

/** Returns a line without its indentation. @param {EditorState} state @param {number} number */
function getLineRange({ doc }, number) {
  const { to, text } = doc.line(Math.min(Math.max(number, 1), doc.lines));
  return { from: to - text.trimStart().length, to };
}

/** @param {EditorState} state @param {LocatedMessage} error @returns {import("@codemirror/lint").Diagnostic} */
function createDiagnostic(state, { line, text }) {
  return { ...getLineRange(state, line), severity: "error", message: text };
}

/** @param {JsonSchema} schema @param {import("@codemirror/autocomplete").CompletionContext} context */
function completeText(schema, { state, pos, explicit }) {
  const line = state.doc.lineAt(pos);
  const [, key, word] =
    /^ *(?:- +)?(?:([\w-]+): +)?([\w-]*)$/.exec(line.text.slice(0, pos - line.from)) ?? [];
  if (word === undefined || (word === "" && !explicit)) {
    return null;
  }
  const properties = findProperties(schema, state.doc.toJSON(), line.number - 1);
  const options = key
    ? (properties.find(({ name }) => name === key)?.values ?? []).map((label) => ({ label }))
    : properties
        .filter(({ isSet }) => !isSet)
        .map(({ name, description }) => ({ label: name, apply: `${name}: `, info: description }));
  return { from: pos - word.length, options };
}

/** @param {JsonSchema} schema @param {EditorState} state @param {number} position */
function describeProperty(schema, state, position) {
  const line = state.doc.lineAt(position);
  const [prefix = "", key] = /^ *(?:- +)?([\w-]+):/.exec(line.text) ?? [];
  const text =
    position - line.from < prefix.length &&
    findProperties(schema, state.doc.toJSON(), line.number - 1).find(({ name }) => name === key)?.description;
  return text ? { pos: position, create: () => ({ dom: createElement("div.description", text) }) } : null;
}

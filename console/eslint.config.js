import js from "@eslint/js";
import globals from "globals";

const HTML_SINKS = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  { ignores: ["target/"] },
  js.configs.recommended,
  {
    languageOptions: {
      globals: { ...globals.browser, cytoscape: "readonly", dagre: "readonly", uPlot: "readonly" },
    },
    rules: {
      eqeqeq: "error",
      "prefer-const": "error",
      "no-eval": "error",
      "no-restricted-properties": [
        "error",
        ...HTML_SINKS.map((property) => ({
          property,
          message: "Use createElement, which never parses text.",
        })),
      ],
    },
  },
  { files: ["test/**"], languageOptions: { globals: globals.node } },
];

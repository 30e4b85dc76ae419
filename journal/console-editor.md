# The console's editor

## Problem

The editor was a `textarea`: no line numbers, no marks for errors and no knowledge of the graph's properties. The product
builds with Maven alone, serves every file itself, and has a security policy that forbids inline styles and HTML strings.

## Options

| Option | Outcome |
| --- | --- |
| Monaco with `monaco-yaml` | Not tried. It needs a bundler, workers and inline styles. |
| `codemirror-json-schema` | Not tried. It needs a bundler. |
| CodeMirror 6 from webjars, with an import map | Chosen. Fourteen jars of 1.5 MB in all, loaded when the editor first opens. |

CodeMirror writes a `style` element, which the policy forbids, unless it is inside a shadow root. The import map must be inline,
so the server adds its hash to the policy. The YAML grammar for CodeMirror 6 has no webjar, so highlighting uses the stream
mode, and completion finds its place in the schema from indentation. It therefore completes block style only.

Validation uses the server's dry run rather than the schema. The server also checks expressions and inputs, and a second
validator could only disagree with it.

## Numbers

`JSON.parse` turns `1.0` into `1` and rounds 64-bit integers, so a review showed no line for such edits. The console now keeps the
source text of those numbers through the reviver's `source` and `JSON.rawJSON`, instead of adding a JSON library. An older
browser gets an error, because it would submit altered definitions.

// Finds what the graph's JSON Schema allows at a position in block-style YAML. It reads indentation instead
// of parsing, because the text is incomplete while it is typed.

const ENTRY = /^( *)(- +)?(?:"?([\w-]+)"?:(?: +"?([^"#]*)"?|$))?/;

/** A mapping or a list on the way to a position. @typedef {{key: string, scalars: Record<string, string>}} Level */

/** @param {string} line */
function parseLine(line) {
  const [, indentation, dash = "", key, value] = /** @type {string[]} */ (ENTRY.exec(line));
  const isBlank = /^\s*(#|$)/.test(line);
  return {
    column: indentation.length + dash.length,
    dashColumn: dash ? indentation.length : -1,
    key,
    value,
    isBlank,
  };
}

/**
 * Returns the mapping that holds line `index`: its scalar properties, and the index of its first line.
 * @param {string[]} lines @param {number} index
 */
function readMapping(lines, index) {
  const { column } = parseLine(lines[index]);
  /** @type {Record<string, string>} */
  const scalars = {};
  let firstIndex = index;
  for (let i = index; i >= 0; i--) {
    const line = parseLine(lines[i]);
    if ((i === index || !line.isBlank) && line.column <= column) {
      firstIndex = line.column === column ? i : firstIndex;
      if (line.column < column || line.dashColumn >= 0) {
        break;
      }
    }
  }
  for (let i = firstIndex; i < lines.length; i++) {
    const line = parseLine(lines[i]);
    if (
      i > index &&
      !line.isBlank &&
      (line.column < column || (line.column === column && line.dashColumn >= 0))
    ) {
      break;
    }
    if (i !== index && line.column === column && line.key) {
      scalars[line.key] = line.value?.trim() ?? "";
    }
  }
  return { scalars, firstIndex };
}

/** Returns the levels from the root to line `index`. A list has the key `-`. @param {string[]} lines @param {number} index @returns {Level[]} */
function findLevels(lines, index) {
  const { scalars, firstIndex } = readMapping(lines, index);
  const { column, dashColumn } = parseLine(lines[firstIndex]);
  const parentIndex = lines.slice(0, firstIndex).findLastIndex((text) => {
    const line = parseLine(text);
    return line.key && line.column < (dashColumn < 0 ? column : dashColumn + 1);
  });
  return [
    ...(parentIndex < 0 ? [] : findLevels(lines, parentIndex)),
    ...(dashColumn < 0 ? [] : [{ key: "-", scalars: {} }]),
    { key: parseLine(lines[index]).key ?? "", scalars },
  ];
}

/** Returns `schema` and every subschema that applies to the same value. @param {JsonSchema} root @param {JsonSchema | boolean | undefined} schema @param {Level["scalars"]} scalars @returns {JsonSchema[]} */
function expandSchema(root, schema, scalars) {
  if (typeof schema !== "object") {
    return [];
  }
  const isSelected = Object.entries(schema.if?.properties ?? {}).every(
    ([name, rule]) => scalars[name] === String(rule.const),
  );
  const parts = [
    root.$defs?.[schema.$ref?.split("/").at(-1) ?? ""],
    isSelected && schema.then,
    ...(schema.allOf ?? []),
    ...(schema.anyOf ?? []),
  ];
  return [schema, ...parts.flatMap((part) => expandSchema(root, part, scalars))];
}

/**
 * Returns the properties that the mapping of line `index` may have, and whether another line has set them.
 * @param {JsonSchema} root @param {string[]} lines @param {number} index
 */
export function findProperties(root, lines, index) {
  const levels = findLevels(lines, index);
  let schemas = expandSchema(root, root, levels[0].scalars);
  levels.slice(0, -1).forEach(({ key }, depth) => {
    schemas = schemas.flatMap((schema) =>
      expandSchema(
        root,
        key === "-" ? schema.items : (schema.properties?.[key] ?? schema.additionalProperties),
        levels[depth + 1].scalars,
      ),
    );
  });
  const entries = schemas.flatMap((schema) => Object.entries(schema.properties ?? {}));
  return [...new Set(entries.map(([name]) => name))].map((name) => {
    const rules = entries.flatMap(([other, rule]) => (other === name ? expandSchema(root, rule, {}) : []));
    return {
      name,
      isSet: Object.hasOwn(levels[levels.length - 1].scalars, name),
      description: rules.find((rule) => rule.description)?.description,
      values: rules
        .flatMap((rule) => rule.enum ?? (rule.type === "boolean" ? [true, false] : []))
        .map(String),
    };
  });
}

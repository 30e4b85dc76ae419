import { ExactNumber } from "./api.js";

const COMPACT_NUMBER = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });
const MAX_INLINE_LENGTH = 64;

export const BACKLOG_UNIT_NOTE =
  "A backlog counts input records, before the filters and other steps upstream, so the number of deliveries can differ.";

/** @param {number} value */
export function formatNumber(value) {
  return COMPACT_NUMBER.format(value);
}

/** @param {number} recordsPerSecond */
export function formatRate(recordsPerSecond) {
  return `${formatNumber(recordsPerSecond >= 10 ? Math.round(recordsPerSecond) : recordsPerSecond)}/s`;
}

/** @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} ratio */
export function formatPercent(ratio) {
  return `${Math.round(100 * ratio)}%`;
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const units = /** @type {const} */ ([
    ["d", 864e5],
    ["h", 36e5],
    ["min", 6e4],
    ["s", 1e3],
  ]);
  const [unit, unitMilliseconds] = units.find(([, size]) => milliseconds >= size) ?? ["ms", 1];
  return `${Number((milliseconds / unitMilliseconds).toFixed(1))} ${unit}`;
}

/** Returns the epoch milliseconds of an RFC 3339 time, with their fraction. @param {string} time */
export function parseTime(time) {
  return Date.parse(time) + Number(`0.${/\.\d{3}(\d+)/.exec(time)?.[1] ?? 0}`);
}

/** @param {string | undefined} time */
export function formatTime(time) {
  return time ? new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" }) : "";
}

/** A string that is quoted, so that it cannot be read as another value. */
const AMBIGUOUS_STRING = /^$|^[\s"[{]|\s$|[\p{Cc}\p{Cf}]|\s\s|^(-?[\d.]+(e[+-]?\d+)?|true|false|null)$/iu;

/** @param {unknown} value @returns {value is object} */
function isCollection(value) {
  return value !== null && typeof value === "object" && !(value instanceof ExactNumber);
}

/** Returns different text for different values. @param {unknown} value @returns {string} */
function formatInline(value) {
  const formatItem = (/** @type {unknown} */ item) =>
    typeof item === "string" && item.includes(", ") ? JSON.stringify(item) : formatInline(item);
  if (Array.isArray(value)) {
    return `[${value.map(formatItem).join(", ")}]`;
  }
  if (isCollection(value)) {
    return `{${Object.entries(value)
      .map(([name, item]) => `${name}: ${formatItem(item)}`)
      .join(", ")}}`;
  }
  return typeof value === "string" && AMBIGUOUS_STRING.test(value) ? JSON.stringify(value) : String(value);
}

/** Returns a definition as indented lines, for reading only. @param {object} definition @returns {string[]} */
export function formatDefinition(definition) {
  return Object.entries(definition).flatMap(([name, value]) => {
    const inline = `${name}: ${formatInline(value)}`;
    if (Array.isArray(value) && (inline.length > MAX_INLINE_LENGTH || isCollection(value[0]))) {
      return [`${name}:`, ...value.map((item) => `  - ${formatInline(item).replace(/^\{(.*)\}$/s, "$1")}`)];
    }
    if (isCollection(value) && inline.length > MAX_INLINE_LENGTH) {
      return [`${name}:`, ...formatDefinition(value).map((line) => `  ${line}`)];
    }
    return [inline];
  });
}

import { fetchExactJson } from "./api.js";

const MAX_COMPARED_NODE_COUNT = 20;
const MAX_COMPARED_CHANGE_COUNT = 20;

/**
 * Returns the oldest revision that `change` undoes, if any. The message of a revert can be edited, so its diff
 * is also compared with the earlier edits of its nodes.
 * @param {Change} change @returns {Promise<number | undefined>}
 */
export async function findUndoneRevision({ revision, message, diff }) {
  const [, action, number] = /^(Revert|Roll back to) revision (\d+)/.exec(message) ?? [];
  const statedRevision = Number(number) + (action === "Revert" ? 0 : 1);
  if (statedRevision < revision) {
    return statedRevision;
  }
  const edits = diff.slice(0, MAX_COMPARED_NODE_COUNT);
  const nodes = new URLSearchParams(edits.map(({ node }) => ["node", node]));
  /** @type {{changes: Change[]}} */
  const { changes } = await fetchExactJson(
    `/v1/changes?before=${revision}&limit=${MAX_COMPARED_CHANGE_COUNT}&${nodes}`,
  );
  const revisions = edits.flatMap(
    ({ node, after }) =>
      changes.find((earlier) =>
        earlier.diff.some(
          (edit) => edit.node === node && JSON.stringify(edit.before) === JSON.stringify(after),
        ),
      )?.revision ?? [],
  );
  return revisions.length > 0 ? Math.min(...revisions) : undefined;
}

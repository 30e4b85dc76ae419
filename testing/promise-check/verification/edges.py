"""The edges that a node's rows can take, and the id suffixes that docs/graph.md gives them."""

import functools
import itertools
from collections import defaultdict
from typing import NamedTuple

from history import get_destination
from verification.revisions import Revision

Path = dict[str, str]  # The route that a path selects at each junction.


class Edge(NamedTuple):
    upstream: str
    route: str
    id_suffix: str


@functools.lru_cache
def list_edges(pipeline: str, revision: Revision, first_node: str) -> dict[str, list[Edge]]:
    """Returns the incoming edges of each node downstream of first_node, in topological order."""
    input_edges, paths = _list_inputs(pipeline, revision, first_node)
    edges = dict(input_edges)
    plain_paths: defaultdict[str, list[Path]] = defaultdict(list)
    for name in sorted(edges, key=lambda name: revision.identities[name]):
        if sink := revision.nodes[name].get("sink"):
            if _can_share_record(plain_paths[get_destination(sink)], paths[name]):
                edges[name] = [edge._replace(id_suffix=f"{edge.id_suffix}/{pipeline}.{name}") for edge in edges[name]]
            else:
                plain_paths[get_destination(sink)] += paths[name]
    return edges


@functools.cache
def _list_inputs(
    pipeline: str, revision: Revision, first_node: str
) -> tuple[dict[str, list[Edge]], dict[str, list[Path]]]:
    """Returns the edges and the paths of each node. An input keeps the suffix that it started with."""
    paths: dict[str, list[Path]] = {first_node: [{}]}
    edges: dict[str, list[Edge]] = {}
    previous = revision.previous
    old_edges = _list_inputs(pipeline, previous, first_node)[0] if previous and first_node in previous.nodes else {}
    for name in revision.topological_order:
        input_paths: dict[Edge, list[Path]] = {}
        for reference in revision.nodes[name].get("inputs", []):
            upstream, _, route = reference.partition(":")
            if upstream in paths:
                edge = Edge(upstream, route, f"/{pipeline}.{reference}")
                input_paths[edge] = [path | {upstream: route} if route else path for path in paths[upstream]]
        if input_paths:
            edges[name] = _assign_suffixes(input_paths, old_edges.get(name, []))
            paths[name] = list(itertools.chain(*input_paths.values()))
    return edges, paths


def _assign_suffixes(input_paths: dict[Edge, list[Path]], old_edges: list[Edge]) -> list[Edge]:
    """The keys of input_paths have their names as suffixes, which they lose where no id would repeat."""
    old_suffixes = {(edge.upstream, edge.route): edge.id_suffix for edge in old_edges}
    plain_edges: list[Edge] = []
    for edge, paths in input_paths.items():
        old_suffix = old_suffixes.get((edge.upstream, edge.route))
        others = input_paths.keys() - {edge} if old_suffix is None else plain_edges
        if not old_suffix and not any(_can_share_record(paths, input_paths[other]) for other in others):
            plain_edges.append(edge)
    return [edge._replace(id_suffix="") if edge in plain_edges else edge for edge in input_paths]


def _can_share_record(first_paths: list[Path], second_paths: list[Path]) -> bool:
    return any(first | second == second | first for first, second in itertools.product(first_paths, second_paths))

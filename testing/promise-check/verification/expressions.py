"""Evaluates the subset of CEL that the scenarios use, which is also valid Python syntax."""

import ast
import functools
import operator
from collections.abc import Callable
from typing import Any

from history import Json

# Operands are never negative, so floor division equals CEL's truncating division.
OPERATORS: dict[type[ast.AST], Callable[[int, int], int]] = {
    ast.Add: operator.add,
    ast.Mult: operator.mul,
    ast.Div: operator.floordiv,
    ast.Mod: operator.mod,
    ast.Gt: operator.gt,
    ast.NotEq: operator.ne,
}


def evaluate_expression(text: str, variables: Json) -> Any:
    return _evaluate_node(_parse_expression(text), variables)


@functools.cache
def _parse_expression(text: str) -> ast.expr:
    return ast.parse(text, mode="eval").body


def _evaluate_node(node: ast.expr, variables: Json) -> Any:
    match node:
        case ast.Constant(value):
            return value
        case ast.Name(name):
            return variables[name]
        case ast.Attribute(ast.Name("state"), name):
            return variables["state"][name]
        case ast.List(elements):
            return [_evaluate_node(element, variables) for element in elements]
        case ast.BinOp(left, symbol, right) | ast.Compare(left, [symbol], [right]):
            return OPERATORS[type(symbol)](_evaluate_node(left, variables), _evaluate_node(right, variables))
    raise NotImplementedError(f"Unsupported expression: text={ast.unparse(node)}")

"""A sqlglot dialect that generates each statement and expression as it was written, unless its tree has changed.

Superset parses each statement and generates it again. sqlglot's trees lose parts of the text, such as `TRY` or the
end of an interval literal. Superset changes a tree to add a row filter; its unchanged expressions keep their text.
"""

import re
from collections.abc import Callable
from itertools import pairwise
from typing import Any

from sqlglot import TokenType, expressions
from sqlglot.dialects.duckdb import DuckDB
from sqlglot.parser import binary_range_parser

SOURCE_KEY = "coldq_source"
COMMENT_STARTS = ("--", "/*", "{#")
# Superset authorizes what sqlglot has parsed, so a comment is kept only if the engine must find the same end for it.
PLAIN_COMMENTS = re.compile(r"(?:\s|--[^\r\n]*\r?\n|/\*(?:[^*/]|\*(?!/)|/(?!\*))*\*/)*")


def describe_tree(root: Any) -> str:
    """Returns equal texts only for equal trees, apart from their comments. sqlglot's `==` compares hashes."""

    def describe_argument(value: Any) -> Any:
        if isinstance(value, list):
            return [describe_argument(item) for item in value]
        return ... if hasattr(value, "args") else value

    def describe_node(node: Any) -> Any:
        return node.key, [(name, describe_argument(value)) for name, value in node.args.items() if value is not None]

    return repr([describe_node(node) for node in root.walk()])


def join_tokens(sql: str, tokens: list[Any], keeps_comments: bool) -> str:
    """Returns the part of `sql` that has `tokens`. sqlglot may give several tokens the same offsets."""
    parts = [sql[tokens[0].start : tokens[0].end + 1]]
    for previous, token in pairwise(tokens):
        gap = sql[previous.end + 1 : token.start]
        is_dropped = gap.lstrip().startswith(COMMENT_STARTS) and not (keeps_comments and PLAIN_COMMENTS.fullmatch(gap))
        parts += ["\n" if is_dropped else gap, sql[max(token.start, previous.end + 1) : token.end + 1]]
    return "".join(parts)


def find_source_texts(expression: Any) -> tuple[str, str] | None:
    """Returns the text of an unchanged tree of this dialect, without and with its comments."""
    source = (getattr(expression, "_meta", None) or {}).get(SOURCE_KEY)
    return source[1:] if source is not None and source[0] == describe_tree(expression) else None


def keep_source_texts(create_generator: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps Superset's factory of generators. It uses the generic dialect to make the comments of a clause harmless.

    That generator then omits the comments of a tree of this dialect, and changes nothing else in its text.
    """

    def create_wrapped_generator(dialect_name: Any, **options: Any) -> Any:
        generator = create_generator(dialect_name, **options)
        if dialect_name is not None:
            return generator

        class SourceGenerator(type(generator)):  # type: ignore[misc]
            __slots__ = ()

            def generate(self, expression: Any, copy: bool = True) -> Any:
                texts = find_source_texts(expression)
                return super().generate(expression, copy=copy) if texts is None else texts[0]

        generator.__class__ = SourceGenerator
        return generator

    return create_wrapped_generator


class ColdqDialect(DuckDB):
    class Tokenizer(DuckDB.tokenizer_class):  # type: ignore[valid-type,misc]
        # Otherwise `0x10` becomes `0 AS x10`.
        HEX_STRINGS = [("0x", ""), ("0X", "")]  # noqa: RUF012

    class Parser(DuckDB.parser_class):  # type: ignore[valid-type,misc]
        """A changed tree is generated again, so the trees matter too."""

        # Superset's sqlglot follows DuckDB 1, whose `~` matches the whole text. Here it matches any part.
        RANGE_PARSERS = {  # noqa: RUF012
            **DuckDB.parser_class.RANGE_PARSERS,
            DuckDB.tokenizer_class.SINGLE_TOKENS["~"]: binary_range_parser(expressions.RegexpLike),
        }
        PRIMARY_PARSERS = {  # noqa: RUF012
            **DuckDB.parser_class.PRIMARY_PARSERS,
            TokenType.HEX_STRING: lambda _, token: expressions.Literal.number(int(token.text, 16)),
        }
        # sqlglot would drop the order of `list_sort(values, 'DESC')`. It keeps an unknown function as it is.
        FUNCTIONS = {  # noqa: RUF012
            name: builder
            for name, builder in DuckDB.parser_class.FUNCTIONS.items()
            if name not in ("LIST_SORT", "ARRAY_SORT", "LIST_REVERSE_SORT", "ARRAY_REVERSE_SORT")
        }

        def _negate_range(self, this: Any = None) -> Any:
            """Without parentheses, `a !~ b IS NULL` would become `NOT (a ~ b IS NULL)`."""
            return this and expressions.paren(super()._negate_range(this), copy=False)

        def _parse_statement(self) -> Any:
            return self._record_source(super()._parse_statement)

        def _parse_disjunction(self) -> Any:
            return self._record_source(super()._parse_disjunction)

        def _record_source(self, parse_node: Callable[[], Any]) -> Any:
            start_index = self._index
            node = parse_node()
            tokens = self._tokens[start_index : self._index]
            # A command has its text already, and its last token has no valid offsets.
            if node is not None and tokens and self.sql and not isinstance(node, expressions.Command):
                texts = [join_tokens(self.sql, tokens, keeps_comments) for keeps_comments in (False, True)]
                node.meta[SOURCE_KEY] = (describe_tree(node), *texts)
            return node

    class Generator(DuckDB.generator_class):  # type: ignore[valid-type,misc]
        def sql(self, expression: Any, key: str | None = None, comment: bool = True) -> Any:
            texts = None if key else find_source_texts(expression)
            if texts is None:
                return super().sql(expression, key, comment)
            bare_text, commented_text = texts
            # Indentation must not reach the lines of a string literal.
            if not self.comments:
                return self._replace_line_breaks(bare_text)
            comments = [text for node in expression.walk() for text in node.comments or []]
            missing_comments = [text for text in comments if text not in commented_text]
            return self.maybe_comment(self._replace_line_breaks(commented_text), comments=missing_comments)

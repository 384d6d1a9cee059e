# One grammar for statements, and error kinds

## Two parsers

The session classified each statement with a parser of its own. When definitions preceded a query, sqlparser read them again, with three token rewrites and a check of its unsupported clauses.
They disagreed: the session's took a temporary table with a list of columns, and only sqlparser took `WITH DATA`. sqlparser also ignored all text after a stray `END`.

| Option | Result |
|---|---|
| sqlparser reads everything | Rejected before building: it lacks `PERSISTENT`, `REFRESH` and our `COPY` options, and the catalog stores a query's original text, which its tree loses |
| The session's parser reads each statement up to its body, and sqlparser the body | **Chosen.** It moved to `coldq-sql`. Bodies keep their tokens' positions, so errors name the same lines |

## Exhausted resources

Workers and the client looked for `Resources exhausted` in a message, so a user's `error('Resources exhausted')` made a write run twice. `TaskError` now has a variant, and the spill limit an `io::ErrorKind`.
The stored failure has a field, not a new `FailureKind`, which a staged installation's earlier client could not decode. Outcomes without the field are still classified by their text.

Two matches remain. s3s does not export the errors of its body streams, and the binder recognizes an unknown function by its message only to suggest another name.

## Conditional creates

`COPY` creates placeholders with the shared loop. Its completion of an upload stays separate: an abort, and not the key's value, decides an unanswered request.

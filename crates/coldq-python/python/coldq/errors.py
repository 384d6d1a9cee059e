"""The exceptions of DB-API 2.0 (PEP 249), and coldq's own subclasses."""


class Warning(Exception):
    """Required by DB-API, and never raised."""


class Error(Exception):
    """A statement gave no result. The message names the cause."""


class InterfaceError(Error):
    """A closed connection or cursor was used."""


class DatabaseError(Error):
    """The base of all errors that the engine reports."""


class DataError(DatabaseError):
    """A worker could not compute the query, as after an overflow or on a corrupt file."""


class OperationalError(DatabaseError):
    """A timeout, a limit, a concurrent change, or a failure of the configuration, the store or the functions."""


class IntegrityError(DatabaseError):
    """Required by DB-API, and never raised: tables have no constraints."""


class InternalError(DatabaseError):
    """A defect of coldq."""


class ProgrammingError(DatabaseError):
    """A statement was refused before its launch, as for its syntax or an unknown name."""


class NotSupportedError(DatabaseError):
    """Required by DB-API, and never raised: unsupported SQL raises `ProgrammingError`."""


class CostLimitError(OperationalError):
    """A query was refused or stopped because of `max_cost`."""


class QueryCancelledError(OperationalError):
    """A query's outcome is a cancellation."""

"""Random statements on two catalogs, compared with a serial run in DuckDB."""

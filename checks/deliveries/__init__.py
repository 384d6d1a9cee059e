"""Checks a table against the rows that its vendor means it to have. Nothing here knows how a refresh decides."""

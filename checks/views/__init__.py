"""Checks that each materialized view equals its query at every version, under random writes, maintenance and faults."""

"""Reads what `table list` and `table refresh` say of materialized views."""

import re


def get_status(cloud, name="v"):
    return re.search(rf"^{name}\tmaterialized view, (.*?)\t", cloud.run_command("table", "list").stdout, re.M)[1]


def refresh_views(cloud, *arguments):
    """Returns the partitions of each step."""
    return re.findall(r"to view `\w+` for (.+?) in \d", cloud.run_command("table", "refresh", *arguments).stderr)

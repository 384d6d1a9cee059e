"""Controls which attempts of a task run."""


def disable_backup_attempts(cloud):
    """Each write then stores only the files that it commits, and no late attempt leaves one to `gc`."""
    names = ["replaces_stragglers", "steals_overdue_tasks", "races_final_task", "invokes_twins"]
    return cloud.with_policy(**dict.fromkeys(names, False), max_piece_count=1)

"""What a devnet's `summary.json` excuses on a busy machine."""

from typing import Any


def is_overloaded(summary: dict[str, Any]) -> bool:
    """Whether the host has kept a task waiting. Only then may what depends on time fail."""
    return any("overloaded" in warning for warning in summary["warnings"])


def failed_checks(summary: dict[str, Any]) -> set[str]:
    return {name for name, holds in summary["checks"].items() if not holds}


def is_late_from_overload(summary: dict[str, Any]) -> bool:
    """Whether the host was overloaded, and nothing was wrong but the time."""
    return (
        is_overloaded(summary)
        and failed_checks(summary) <= {"decided", "available", "audit"}
        and summary["offences"]["decided"] == summary["merely_late"]
    )

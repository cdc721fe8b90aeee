"""Errors that say whether to retry."""
from typing import Optional


class Error(Exception):
    retryable = False


class Refused(Error):
    """A final no."""


class NoSuchProcess(Refused):
    """The process, group, session or job does not exist. This is never a guess."""


class UsageError(Error, ValueError):
    """The call was malformed."""


class TryAgain(Error):
    """The cluster cannot tell yet. A signal may have reached some: retry it under `request_id`."""
    retryable = True
    request_id: Optional[str] = None


def error_for(status: int, complaint: str) -> Error:
    """The error behind one of vp's exit statuses."""
    message = complaint.strip().removeprefix("vp: ") or f"vp ended with status {status}"
    if status == 1:
        is_missing = any(words in message for words in ("no such process", "no such job", "no job has that name"))
        return NoSuchProcess(message) if is_missing else Refused(message)
    return {2: UsageError, 75: TryAgain}.get(status, Error)(message)

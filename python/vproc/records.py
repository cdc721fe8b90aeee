"""The rows of listings, with the fields of vp's JSON."""
import dataclasses
import os
from typing import Optional


class Record:
    @classmethod
    def of(cls, row: dict):
        """Leaves out the fields that a later vp has added."""
        return cls(**{field.name: row[field.name] for field in dataclasses.fields(cls) if field.name in row})


@dataclasses.dataclass(frozen=True)
class Process(Record):
    pid: int
    ppid: int
    pgid: int
    sid: int
    job: int
    node: int
    origin: int
    user: str
    state: str  # running, sleeping, queued, stopped or zombie
    cpu_seconds: float
    memory: int  # Resident bytes.
    why: Optional[str]  # What it is queued for, and what keeps it on its machine.
    command: str


@dataclasses.dataclass(frozen=True)
class Node(Record):
    node: int
    state: str  # up, suspect, draining or down
    machine: str
    processes: int
    load: float
    cores: int
    memory: int  # Bytes.
    cores_held: Optional[int]  # By `need`. None while that is not known.
    memory_held: Optional[int]
    tags: str  # Separated by commas.
    devices: str  # Such as "gpu:2".
    devices_held: Optional[str]
    role: str  # worker, coordinator, transient or no-work
    why: str  # It is suspect, down or closed.


@dataclasses.dataclass(frozen=True)
class Job(Record):
    job: int
    name: Optional[str]
    user: str
    state: str  # queued, running or finished
    status: Optional[int]
    reason: Optional[str]  # Such as "exited" or "killed by node failure".
    queued: Optional[int]  # Its `need` commands that wait for room. None while no coordinator answers.
    done: int
    failed: int
    exact: bool  # Otherwise a node has failed, and a need that was lost with its parent may be miscounted.
    lost: Optional[bool]  # Whether node failure has killed any of its processes. None if nobody can tell.
    cpu_seconds: float
    memory: Optional[int]  # Resident bytes of its real programs.
    account: str
    priority: int
    cores_limit: Optional[int]
    memory_limit: Optional[int]
    started: str
    ended: Optional[str]
    command: str
    waiting_for: Optional[str]
    notices: Optional[str]  # What the status may not show, such as processes killed by node failure.
    output: Optional[str]  # The file that a detached job writes to.


@dataclasses.dataclass(frozen=True)
class Frame(Record):
    """One attempt of a `need` command. Times are in UTC, as `datetime.fromisoformat` reads them.

    A failure that an earlier release recorded has None for its attempt, times and room.
    """
    pid: int
    name: Optional[str]
    attempt: int
    state: str  # queued, running, held, done, skipped or failed
    node: Optional[int]
    machine: Optional[str]
    queued: str
    started: Optional[str]
    ended: Optional[str]
    seconds: Optional[float]  # For which it has held its room.
    status: Optional[int]
    reason: Optional[str]  # Such as "exited" or "killed for memory".
    exact: bool  # Otherwise it was running when its node last reported, and may have ended since.
    cores: int
    memory: Optional[int]  # The bytes that it holds.
    peak_memory: Optional[int]
    cpu_seconds: Optional[float]
    log: Optional[str]
    command: str
    job: Optional[int] = None

    @classmethod
    def of(cls, row: dict) -> "Frame":
        """A log's path that is not UTF-8 is given as `os.fsdecode` gives it."""
        if "log_hex" in row:
            row = {**row, "log": os.fsdecode(bytes.fromhex(row["log_hex"]))}
        return super().of(row)


Failure = Frame


@dataclasses.dataclass(frozen=True)
class Status(Record):
    """A shot, over all its job's attempts. Each need counts once, by its latest state."""
    job: int  # The first attempt.
    latest: int
    name: Optional[str]
    user: str
    state: str  # queued, running or finished
    status: Optional[int]
    frames: int  # The sum of the next six.
    queued: int
    running: int
    held: int
    done: int
    skipped: int
    failed: int
    eta_seconds: Optional[int]
    waiting_for: Optional[str]
    unfinished: list[str]  # The names of those that are neither done nor skipped.


@dataclasses.dataclass(frozen=True)
class Usage(Record):
    """What the needs of a user, an account or a job have held and used."""
    attempts: int
    failed: int
    core_hours_held: float
    core_hours_used: float
    user: Optional[str] = None
    account: Optional[str] = None
    job: Optional[int] = None
    name: Optional[str] = None


@dataclasses.dataclass(frozen=True)
class Account(Record):
    name: str
    weight: int
    group: Optional[str]  # Only its members may use the account.
    cores_held: Optional[int]
    memory_held: Optional[int]
    jobs_waiting: Optional[int]


@dataclasses.dataclass(frozen=True)
class Count(Record):
    name: str
    count: int
    held: int

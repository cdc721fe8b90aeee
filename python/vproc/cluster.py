"""The calls, each of which runs vp once."""
import datetime
import fcntl
import json
import os
import re
import shutil
import subprocess
import warnings
from signal import SIG_IGN, SIGHUP, SIGTERM, getsignal
from typing import Any, Iterator, Mapping, Optional, Sequence, Union

from .errors import Error, TryAgain, UsageError, error_for
from .records import Account, Count, Frame, Job, Node, Process, Status, Usage

Command = Union[str, Sequence[object]]  # Shell text, or a script or program and its arguments.
JobName = Union[int, str]  # The ID of any of a job's attempts, or its name.
NodeName = Union[int, str]  # A node's number, or a machine's name.


def _options(**values) -> list:
    return [word for name, value in values.items() if value is not None
            for word in ("--" + name.replace("_", "-"), value)]


def _repeated(option: str, values: Union[JobName, Sequence[JobName]]) -> list:
    return [word for value in ([values] if isinstance(values, (int, str)) else values) for word in (option, value)]


def _launch(command: Command, needs: Sequence[str], allow_loss: bool, **options) -> list:
    return [*_options(**options), *(["--allow-loss"] if allow_loss else []), *(word for need in needs for word in ("--need", need)),
            *(["-c", command] if isinstance(command, str) else ["--", *command])]


def _with_links(cwd: Union[str, bytes, os.PathLike, None]) -> str:
    """The PWD that `cd` would set. Other machines may know the directory only by those links. vp ignores a wrong one."""
    path = os.fsdecode(cwd or ".")
    if os.path.isabs(path):
        return os.path.normpath(path)
    return os.path.normpath(os.path.join(os.environ.get("PWD", "."), path))


def _status_pipe() -> tuple[int, int]:
    """A Python built for an old glibc has no memfd_create. If stdin and stdout are closed, a new pipe has their numbers."""
    heard, told = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
    try:
        return heard, fcntl.fcntl(told, fcntl.F_DUPFD_CLOEXEC, 3)
    finally:
        os.close(told)


def _await_grace(vp: subprocess.Popen, grace: float) -> None:
    """After a Ctrl-C, which vp may or may not have had too. If it has, it ignores a SIGHUP, and takes SIGTERM to mean SIGKILL."""
    patience, signal = (2 + grace, SIGTERM) if getsignal(SIGHUP) == SIG_IGN else (2, SIGHUP)
    try:
        vp.communicate(timeout=patience)
    except subprocess.TimeoutExpired:
        vp.send_signal(signal)
        vp.communicate()


class Cluster:
    def __init__(self, folder: Optional[os.PathLike] = None, node: Optional[NodeName] = None, vp: str = "vp"):
        """`folder` and `node` stand for VP_CLUSTER and VP_NODE."""
        self._vp = vp
        folder = folder and os.path.abspath(folder)  # A job may be run in another directory.
        self._variables = {name: str(value) for name, value in (("VP_CLUSTER", folder), ("VP_NODE", node)) if value}

    def run(self, command: Command, *, input: str = "", cwd=None, place: Optional[str] = None,
            grace: Optional[float] = None, name: Optional[str] = None, retry: Optional[int] = None,
            needs: Sequence[str] = (), account: Optional[str] = None, priority: Optional[int] = None,
            allow_loss: bool = False, env: Optional[Mapping[str, str]] = None) -> subprocess.CompletedProcess:
        """Runs a job to its end, and gives its status and output. Any status is a result, not an error.

        `env` is its whole environment, but for the variables by which vp finds the farm.
        """
        words = _launch(command, needs, allow_loss, place=place, grace=grace, name=name, retry=retry, account=account, priority=priority)
        return self._call(["run", *words], input=input, grace=2 if grace is None else float(grace), cwd=cwd, env=env)

    def start(self, command: Command, *, cwd=None, place: Optional[str] = None, output=None,
              name: Optional[str] = None, retry: Optional[int] = None, needs: Sequence[str] = (),
              account: Optional[str] = None, priority: Optional[int] = None, allow_loss: bool = False, input: str = "",
              env: Optional[Mapping[str, str]] = None, overlap: bool = False,
              after: Union[JobName, Sequence[JobName]] = (), after_any: Union[JobName, Sequence[JobName]] = ()) -> int:
        """Starts a detached job, and gives its ID. It writes to `output`, or to vp-JOB.out in its directory.

        It is queued until the jobs of `after` have succeeded, and those of `after_any` have ended. `env` is as for `run`.
        """
        terms = [*_repeated("--after", after), *_repeated("--after-any", after_any), *(["--overlap"] if overlap else [])]
        words = _launch(command, needs, allow_loss, place=place, output=output, name=name, retry=retry, account=account, priority=priority)
        return int(self._output(["run", "--detach", "--input", "-", *terms, *words], input=input, cwd=cwd, env=env))

    def resume(self, job: JobName, redo: Union[str, Sequence[str]] = ()) -> int:
        """Runs a detached job again whose latest attempt has ended, and gives the new ID. `redo` names frames that are done."""
        return int(self._output(["resume", job, *_repeated("--redo", redo)]))

    def logs(self, job: JobName, name: Optional[str] = None) -> str:
        """What a detached job has written so far, or with a `name` what that need has written to its --log."""
        return self._output(["logs", "--", job, *([name] if name is not None else [])])

    def status(self, job: JobName) -> Status:
        """How far a shot has got. If needs may be missing it raises `Refused`, since the counts would be short."""
        return self._list(Status, "status", job)[0]

    def wait(self, job: JobName, timeout: Optional[float] = None) -> Job:
        """Waits until no process of the job is left."""
        try:
            try:
                done = self._call(["wait", job, "--json"], timeout=timeout)
            except subprocess.TimeoutExpired:  # A short time may have run out before vp could ask.
                done = self._call(["wait", job, "--json", "--no-hang"], timeout=5)
        except subprocess.TimeoutExpired:
            raise TryAgain(f"the cluster has not said whether job {job} has ended") from None
        if not done.stdout:  # Otherwise the status is the job's own.
            raise error_for(done.returncode, done.stderr)
        return Job.of(json.loads(done.stdout)[0])

    def processes(self, *, job: Optional[JobName] = None, pid: Optional[int] = None) -> list[Process]:
        return self._list(Process, "ps", *_options(job=job, pid=pid))

    def nodes(self) -> list[Node]:
        return self._list(Node, "nodes")

    def jobs(self) -> list[Job]:
        return self._list(Job, "jobs")

    def job(self, job: JobName) -> Job:
        return self._list(Job, "jobs", job)[0]

    def frames(self, job: Optional[JobName] = None, state: Optional[str] = None, *, latest: bool = False,
               machine: Optional[str] = None) -> list[Frame]:
        """Every attempt of the job's `need` commands, or with `latest` one for each need. With no job, those that are running.

        If some may be missing, it says so with a `RuntimeWarning`.
        """
        words = [*([job] if job is not None else []), *(["--latest"] if latest else []), *_options(state=state, machine=machine)]
        return self._recall(Frame, "frames", *words)

    def failures(self, job: JobName, *, latest: bool = False) -> list[Frame]:
        """The attempts that failed, but for evictions. By a name, or with `latest`, one for each need that has failed or is held."""
        return self._recall(Frame, "failures", job, *(["--latest"] if latest else []))

    def usage(self, since: Union[str, datetime.date, None] = None, by: str = "user") -> list[Usage]:
        """Core-hours by user, account or job, since a time such as "12h", or a date or datetime. It warns as `frames` does."""
        return self._recall(Usage, "usage", *_options(since=since, by=by))

    def priority(self, job: JobName, priority: int) -> None:
        self._output(["priority", job, priority])

    def limit(self, job: JobName, *, cores: Union[int, str, None] = None, memory: Union[int, str, None] = None) -> None:
        """Sets the most cores that the job may hold, or the memory of each need that has yet to begin. "none" lifts either."""
        self._output(["limit", job, *_options(cores=cores, memory=memory)])

    def requeue(self, pid: JobName, *names: str) -> None:
        """Ends that attempt of a `need --retry`, and queues another. With `names`, starts those frames of that job afresh."""
        self._output(["requeue", pid, *names])

    def skip(self, job: JobName, name: str, *more: str) -> None:
        """Gives up frames that are held, queued or running, such as "beauty.40-60,99". Their parents get 0."""
        self._output(["skip", job, name, *more])

    def accounts(self) -> list[Account]:
        return self._list(Account, "share")

    def share(self, account: str, weight: int, group: Optional[str] = None) -> None:
        self._output(["share", account, weight, *_options(group=group)])

    def remove_account(self, account: str) -> None:
        self._output(["share", account, "--remove"])

    def counts(self) -> list[Count]:
        return self._list(Count, "count")

    def count(self, name: str, count: int) -> None:
        """Sets how many the farm has of something counted, such as a licence."""
        self._output(["count", name, count])

    def remove_count(self, name: str) -> None:
        self._output(["count", name, "--remove"])

    def kill(self, pid: Optional[int] = None, *, group: Optional[int] = None, session: Optional[int] = None,
             job: Optional[JobName] = None, signal: Union[int, str] = "TERM", request_id: Optional[str] = None,
             timeout: Optional[float] = None) -> None:
        """Signals a process, group, session or job. On return, each member has had the signal once."""
        if [pid, group, session, job].count(None) != 3:
            raise UsageError("name one of pid, group, session and job")
        options = _options(signal=int(signal) if isinstance(signal, int) else signal, session=session, job=job,
                           request_id=request_id, timeout=timeout)
        target = ["--", pid] if pid is not None else ["--", -group] if group is not None else []
        try:
            self._output(["kill", *options, *target])
        except TryAgain as error:
            advice = re.search(r"add --request-id (.*)\Z", str(error), re.DOTALL)  # With none, nothing was sent.
            error.request_id = advice[1] if advice else request_id
            raise

    def migrate(self, pid: int, node: NodeName, force: bool = False) -> None:
        """With `force`, even off a machine that the process is tied to."""
        self._output(["migrate", *(["--force"] if force else []), pid, node])

    def drain(self, node: NodeName, timeout: Optional[float] = None, wait: bool = False,
              deadline: Optional[float] = None, reason: Optional[str] = None) -> None:
        """Returns once the node is safe to stop. `Refused` names whatever cannot move, unless `wait` waits for that to end,
        or a `deadline` ends it. With a `reason`, the node stays closed through restarts."""
        self._output(["drain", node, *(["--wait"] if wait else []), *_options(timeout=timeout, deadline=deadline, reason=reason)])

    def undrain(self, node: NodeName) -> None:
        self._output(["undrain", node])

    def events(self) -> Iterator[dict]:
        """Node changes, moves and deaths from the first `next` on, until the iterator is closed.

        If some may have been missed, it says so with a `RuntimeWarning`.
        """
        with subprocess.Popen([self._vp, "events", "--json"], env={**os.environ, **self._variables}, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as watcher:
            try:
                complaints = []  # Those since the last event.
                for line in watcher.stdout:
                    is_event = line.startswith("{")
                    if not is_event:
                        complaints.append(line)
                    while complaints and (is_event or "may have been missed" in line):  # Any other may be vp's last word.
                        warnings.warn(complaints.pop(0).strip().removeprefix("vp: "), RuntimeWarning, stacklevel=2)
                    if is_event:
                        yield json.loads(line)
                raise error_for(watcher.wait(), "".join(complaints))
            finally:
                watcher.terminate()

    def _call(self, words: list, input: str = "", timeout: Optional[float] = None, grace: Optional[float] = None,
              env: Optional[Mapping[str, str]] = None, **options) -> subprocess.CompletedProcess:
        """The streams are decoded here, since subprocess would also change their line endings."""
        words = [word if isinstance(word, bytes) else str(word) for word in words]
        farm = {name: os.environ[name] for name in ("VP_CLUSTER", "VP_NODE", "VP_TICKET", "VP_FARM") if name in os.environ}
        variables = {**(os.environ if env is None else {**farm, **env}), **self._variables}
        if env is not None or options.get("cwd") is not None:
            variables["PWD"] = _with_links(options.get("cwd"))
        program = self._vp if env is None else shutil.which(self._vp) or self._vp  # By our PATH, and not the job's.
        heard_fd, told_fd = _status_pipe()
        with open(heard_fd, "rb", buffering=0) as heard, open(told_fd, "wb") as told, \
                subprocess.Popen([program, *words], env={**variables, "VP_STATUS_FD": str(told.fileno())},
                                 stdin=subprocess.PIPE if input else subprocess.DEVNULL, pass_fds=[told.fileno()],
                                 stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options) as vp:
            try:
                stdout, stderr = vp.communicate(os.fsencode(input) or None, timeout)
            except KeyboardInterrupt:
                if grace is not None:
                    _await_grace(vp, grace)
                raise
            finally:
                vp.kill()
            # subprocess gives 0 for a child that it could not collect, as when SIGCHLD is ignored.
            status = vp.returncode or heard.read(16)
        if not status:
            raise Error(f"vp has ended with no status: {os.fsdecode(stderr)}")
        return subprocess.CompletedProcess(vp.args, int(status), os.fsdecode(stdout), os.fsdecode(stderr))

    def _output(self, words: list, **options) -> str:
        done = self._call(words, **options)
        if done.returncode != 0:
            raise error_for(done.returncode, done.stderr)
        return done.stdout

    def _list(self, record, *words) -> list:
        return [record.of(row) for row in json.loads(self._output([*words, "--json"]))]

    def _recall(self, record: Any, *words: object) -> list:
        done = self._call([*words, "--json"])
        if not done.stdout:  # Otherwise a status of 1 only marks a gap.
            raise error_for(done.returncode, done.stderr)
        for gap in done.stderr.splitlines():
            warnings.warn(gap.removeprefix("vp: "), RuntimeWarning, stacklevel=3)
        return [record.of(row) for row in json.loads(done.stdout)]

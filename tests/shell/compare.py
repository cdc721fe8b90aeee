#!/usr/bin/env python3
"""Runs the scripts in cases/ under our shell and under an oracle, and compares what they do.

A case starts at a line `### title`. What comes before a file's first case is put in front of each.
The oracle is dash, unless the case has one of these lines:
  ## oracle: bash     where we depart from dash: compare with `bash --posix`
  ## expect: TEXT     for our extensions: the output is this one line, and the status 0
Only a file that says `## real programs` may run any. Two runs agree if they have the same output and
status, and either both or neither wrote to standard error.
"""
import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

PATIENCE = 120


class Case(NamedTuple):
    name: str
    script: str
    real_programs: bool

    def directive(self, key):
        found = re.search(rf"^## {key}: (.*)$", self.script, re.MULTILINE)
        return found and found.group(1)


class Result(NamedTuple):
    output: bytes
    status: int
    errors: bytes

    def agrees_with(self, other):
        return (self.output, self.status, bool(self.errors)) == (other.output, other.status, bool(other.errors))


def read_cases():
    for path in sorted(Path(__file__).with_name("cases").glob("*.cases")):
        prelude, *rest = re.split(r"^### (.*)\n", path.read_text(), flags=re.MULTILINE)
        for title, body in zip(rest[::2], rest[1::2]):
            yield Case(f"{path.stem}: {title}", prelude + body, "## real programs" in prelude)


def run(shell, case, **variables):
    with tempfile.TemporaryDirectory() as top:
        script, work, tools = Path(top, "script"), Path(top, "work"), Path(top, "bin")
        script.write_text(case.script)
        work.mkdir()
        tools.mkdir()
        for managed in ("sleep", "setsid"):
            (tools / managed).symlink_to(shutil.which(managed))
        environment = {"PATH": "/usr/bin:/bin" if case.real_programs else str(tools), "HOME": top,
                       "SHELL_UNDER_TEST": shell[0], **variables}
        process = subprocess.Popen([*shell, script], cwd=work, env=environment, stdin=subprocess.DEVNULL,
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
        try:
            output, errors = process.communicate(timeout=PATIENCE)
            return Result(output, process.returncode, errors)
        except subprocess.TimeoutExpired:
            return Result(b"(still running)", -1, b"")
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def expected(case):
    if line := case.directive("expect"):
        return Result(line.encode() + b"\n", 0, b"")
    bash = case.directive("oracle") == "bash"
    return run([shutil.which("bash"), "--posix"] if bash else [shutil.which("dash")], case)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--restore", action="store_true", help="save and restore every process at every step")
    parser.add_argument("--managed-only", action="store_true", help="leave out the cases with real programs")
    parser.add_argument("--match", default="", help="only the cases whose name contains this")
    parser.add_argument("--export", type=Path, help="write each script to this folder instead, for the fuzzers")
    parser.add_argument("shell", nargs="*", help="our shell's command, to which the script's path is added")
    options = parser.parse_args()
    cases = [case for case in read_cases()
             if options.match in case.name and not (options.managed_only and case.real_programs)]
    if options.export:
        options.export.mkdir(parents=True, exist_ok=True)
        for number, case in enumerate(cases):
            (options.export / f"case{number}").write_text(case.script)
        return 0

    variables = {"VSH_RESTORE_EVERY_STEP": "1"} if options.restore else {}
    shell = [os.path.abspath(options.shell[0]), *options.shell[1:]]
    failures = 0
    with ThreadPoolExecutor(min(8, os.cpu_count())) as pool:
        results = pool.map(lambda case: (case, expected(case), run(shell, case, **variables)), cases)
        for case, wanted, got in results:
            if not got.agrees_with(wanted):
                failures += 1
                print(f"FAILED {case.name}\n  wanted {wanted}\n  got    {got}", flush=True)
    print(f"{len(cases) - failures} of {len(cases)} cases pass")
    return 1 if failures or not cases else 0


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)  # If we inherited it ignored, so would the shells.
    signal.signal(signal.SIGQUIT, signal.SIG_DFL)
    sys.exit(main())

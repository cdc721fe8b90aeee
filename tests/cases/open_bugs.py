"""Reads open.txt, the list of open bugs. As a program, it holds the known issues, and the README's count of them, to that list."""
import re
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
TOP = HERE.parents[1]


def read():
    """Each open bug's ID, worst first, with the tests that show it."""
    rows = [line.split() for line in (HERE / "open.txt").read_text().splitlines() if line and not line.startswith("#")]
    return {row[0]: row[1:] for row in rows}


def exists(test):
    if "." not in test:
        return any(HERE.glob(f"*/{test}.*"))
    name = test.rpartition(".")[2]
    if test.startswith("sim.open."):
        return name in (TOP / "sim/CMakeLists.txt").read_text()
    return any(name in source.read_text() for pattern in ("*_test.cc", "test_*.py") for source in HERE.parent.rglob(pattern))


def complaints():
    bugs, readme = read(), (TOP / "README.md").read_text()
    section = readme.partition("\n## Known issues\n")[2]
    described = [bug for names in re.findall(r"^- .*\(((?:[a-z]+-\d+(?:, )?)+)\)$", section, re.M) for bug in names.split(", ")]
    if described != list(bugs):
        yield f"The known issues are {described}, but the open bugs are {list(bugs)}."
    if f"{len(bugs)} known bug{'.' if len(bugs) == 1 else 's'}" not in readme.partition("\n## ")[0]:
        yield f"The top of the README does not say that there are {len(bugs)} known bugs."
    for bug, tests in bugs.items():
        if not tests:
            yield f"No test shows {bug}."
        if not (TOP / f"journal/bugs/{bug}.md").exists():
            yield f"The journal has no file for {bug}."
        yield from (f"{bug} names {test}, which is no test." for test in tests if not exists(test))


if __name__ == "__main__":
    sys.exit("\n".join(complaints()) or 0)

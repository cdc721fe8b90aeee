#!/usr/bin/env python3
"""Runs the cases of tests/cases/rates.txt, each on cores of its own, and prints as JSON whether each met its threshold. Needs root."""
import argparse
import json
import re
import subprocess
import sys
from pathlib import Path

RUN = Path(__file__).resolve().parents[1] / "tests/cases/run"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vp", default="build/bin/vp", type=Path)
    command = [str(RUN), "--bin", str(parser.parse_args().vp.parent), "--tier", "rates", "--own-cores", "--known", "--times"]
    ended = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    print(ended.stdout, end="", file=sys.stderr)
    rows = re.findall(r"^ *([\d.]+) (ok|open|FAIL) \w+/([\w-]+)", ended.stdout, re.M)
    print(json.dumps({"cases": {name: {"seconds": float(seconds), "met": word == "ok"} for seconds, word, name in rows}}))
    return ended.returncode if rows else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Makes every node of a `vp cluster plan` a machine of its own, as on a real farm.

Node numbers are dealt out at random, so that neighbours in the grid seldom share a host, and all traffic uses TLS.
"""
import argparse
import random
import re
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="the plan's folder, which is changed in place")
    files = sorted(parser.parse_args().plan.glob("*/private/node-*.toml"))
    random.Random(1).shuffle(files)
    texts = [file.read_text() for file in files]
    if not files or any(re.search(r"(?m)^transport = ", text) for text in texts):
        parser.error("that is not a fresh plan")
    for file in files:
        file.unlink()
    for number, (file, text) in enumerate(zip(files, texts), 1):
        text = re.sub(r"(?m)^node = .*", f"node = {number}", text)
        text = re.sub(r"(?m)^machine = .*", f'machine = "m{number}"\ntransport = "tls"', text)
        file.with_name(f"node-{number}.toml").write_text(text)


if __name__ == "__main__":
    main()

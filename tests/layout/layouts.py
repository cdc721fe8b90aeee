#!/usr/bin/env python3
"""Holds the layout of all that vpd and vp decode to the versions of their protocols.

The codec goes by position, so two builds that differ in a layout would misread each other. layouts.txt has a hash of each
layout, and the versions that they belong to. The layouts come from the names that src/base/wire.h leaves in the symbol table.
A change that keeps every type in its place, such as a swap of two numbers or a new enumerator, is not seen.

usage: layouts.py check|record PROGRAM...
"""
import collections
import hashlib
import re
import subprocess
import sys
from pathlib import Path

RECORD = Path(__file__).with_name("layouts.txt")
SOURCES = Path(__file__).resolve().parents[2] / "src"
LOCAL_NAMESPACES = ("vproc::agent::",)  # Besides the messages that say so, these pass only between a daemon and its children.
Type = collections.namedtuple("Type", "name arguments")


def split_at_commas(text):
    depth, start = 0, 0
    for at, character in enumerate(text):
        depth += (character in "<(") - (character in ">)")
        if character == "," and depth == 0:
            yield text[start:at]
            start = at + 1
    yield text[start:]


def parse(text):
    text = re.sub(r" const$", "", text.strip().rstrip("&"))
    if not text.endswith(">"):
        return Type(text, ())
    depth = 0
    for at in reversed(range(len(text))):
        depth += (text[at] == ">") - (text[at] == "<")
        if depth == 0:
            return Type(text[:at], tuple(map(parse, split_at_commas(text[at + 1:-1]))))
    raise ValueError(text)


def spell(kind):
    return kind.name + (f"<{', '.join(map(spell, kind.arguments))}>" if kind.arguments else "")


class Program:
    def __init__(self, paths):
        symbols = subprocess.check_output(["nm", "--demangle", "--no-recurse-limit", *paths], text=True)
        self.fields = collections.defaultdict(set)  # Unnamed namespaces let several structs have one name.
        self.local, self.sequences = set(), set()
        for text in re.findall(r"void vproc::wire::(note_.*>)\(\)$", symbols, re.M):
            note = parse(text)
            if note.name == "note_struct":
                self.fields[note.arguments[0]].add(note.arguments[1].arguments)
            elif note.name == "note_enum":
                self.fields[note.arguments[0]].add(note.arguments[1:])
            elif note.name == "note_local":
                self.local.add(note.arguments[0])
            else:
                self.sequences.add(Type("", note.arguments))

    def parts_of(self, kind):
        return [field for fields in self.fields[kind] for field in fields] if kind in self.fields else kind.arguments

    def shape(self, kind, within=()):
        """What is read, without our names for it, so that renaming a struct changes nothing."""
        if kind in within:
            return "itself"
        if kind in self.fields:
            return "|".join(sorted(self.shapes(fields, (*within, kind)) for fields in self.fields[kind]))
        if kind.name.startswith("vproc::"):
            return "other"  # It is empty, or reads itself, and is then among the sequences.
        return kind.name + self.shapes(kind.arguments, within)

    def shapes(self, kinds, within):
        return f"({','.join(self.shape(kind, within) for kind in kinds)})"

    def outermost(self):
        """Those that are no part of another, and that cross from one build to another."""
        inner, waiting = set(), [*self.fields, *self.sequences]
        while waiting:
            fresh = set(self.parts_of(waiting.pop())) - inner
            inner |= fresh
            waiting += fresh
        return [kind for kind in {*self.fields, *self.sequences} - inner - self.local if not kind.name.startswith(LOCAL_NAMESPACES)]

    def layouts(self):
        def line(kind):
            name = re.sub(r"vproc::|std::|__cxx11::|\(anonymous namespace\)::", "", spell(kind))
            return hashlib.sha256(self.shape(kind).encode()).hexdigest()[:12], name[:100].strip()
        return sorted(map(line, self.outermost()), key=lambda layout: layout[::-1])


def versions():
    def constant(file, name):
        return re.search(rf"{name} = (\d+)", (SOURCES / file).read_text())[1]
    return f"wire_version {constant('net/version.cc', 'wire_version')}, protocol_version {constant('client/protocol.h', 'protocol_version')}"


def differences(recorded, built):
    """The names of those whose hashes are not equally common in both."""
    before, after = (collections.Counter(digest for digest, _ in layouts) for layouts in (recorded, built))
    return sorted({name for digest, name in {*recorded} ^ {*built} if before[digest] != after[digest]})


def main():
    if len(sys.argv) < 3 or sys.argv[1] not in ("check", "record"):
        return __doc__
    built = Program(sys.argv[2:]).layouts()
    if not built:
        return f"{sys.argv[2]} has no symbols: name one that has not been stripped"
    recorded_versions, *lines = RECORD.read_text().splitlines()
    changed = differences([tuple(line.split(" ", 1)) for line in lines], built)
    if changed and recorded_versions == versions():
        return ("These layouts have changed:\n  " + "\n  ".join(changed) + "\nRaise wire_version in src/net/version.cc, and protocol_version in "
                "src/client/protocol.h if a client reads or writes one. Then run `make layouts`.")
    if sys.argv[1] == "record":
        RECORD.write_text("\n".join([versions(), *map(" ".join, built)]) + "\n")
    elif recorded_versions != versions():
        return "A protocol's version has changed: run `make layouts`."
    return 0


if __name__ == "__main__":
    sys.exit(main())

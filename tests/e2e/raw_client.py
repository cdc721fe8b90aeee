"""A client that writes the protocol's frames itself, so that it can misbehave as `vp` never would."""
import os
import re
import socket
import struct
import tomllib

from harness import ROOT


def constant(header, name):
    return int(re.search(rf"{name} = (\d+)", (ROOT / "src" / header).read_text())[1])


WIRE_VERSION = constant("net/version.cc", "wire_version")
PROTOCOL_VERSION = constant("client/protocol.h", "protocol_version")


def encode(*values):
    """Whole numbers and byte strings, as src/base/wire.h has them."""
    out = bytearray()
    for value in values:
        number = value if isinstance(value, int) else len(value)
        while number >= 0x80:
            out.append(number & 0x7f | 0x80)
            number >>= 7
        out.append(number)
        if not isinstance(value, int):
            out += value
    return bytes(out)


def frame(payload):
    return struct.pack("<I", len(payload)) + payload


GREETING = frame(encode(WIRE_VERSION, 0, 0, 0))


def request(call, name, *fields):
    return frame(encode(PROTOCOL_VERSION, call, name.encode(), encode(*fields)))


def config_of(cluster, node):
    return next(path for path in cluster.folder.glob("**/*.toml") if tomllib.loads(path.read_text()).get("node") == node)


def connect(cluster, node, user, greet=True):
    """A socket to that node's daemon, on which the kernel says that `user` is calling. Only root can use it."""
    name = "\0vproc/" + tomllib.loads(config_of(cluster, node).read_text())["address"]
    line = socket.socket(socket.AF_UNIX)
    os.seteuid(user)
    try:
        line.connect(name)
    finally:
        os.seteuid(0)
    if greet:
        line.sendall(GREETING)
    return line

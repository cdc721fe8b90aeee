"""vandal.py NODE WAY: greets a node as a client, abuses the connection, says so, and keeps it open until its input ends."""
import contextlib
import os
import socket
import struct
import sys

VERSION = 11  # Of the client protocol. If that changes, no abuse begins, and full runs are void until this follows.


def frame(payload):
    return struct.pack("<I", len(payload)) + payload


def call(name):
    return frame(bytes([VERSION, 1, len(name)]) + name + b"\0")


def receive():
    return node.recv(struct.unpack("<I", node.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)


node = socket.socket(socket.AF_UNIX)
with open(f"{os.environ['VP_CLUSTER']}/nodes/{sys.argv[1]}") as address:
    node.connect("\0vproc/" + address.read().strip())
node.sendall(frame(bytes([VERSION, 0, 0, 0])))
receive()
node.sendall(call(b"ping"))
assert receive()[0] == 1
abuses = {"oversized": struct.pack("<I", 1 << 30) + bytes(1 << 20), "slow": frame(bytes(4 << 20))[:-1], "unread": call(b"nodes") * 5000,
          "noise": b"".join(frame(bytes([VERSION, 1, len(name)]) + name + b"\x20" + os.urandom(32)) for name in (b"ps", b"jobs", b"resolve", b"wait"))}
node.settimeout(1)
with contextlib.suppress(OSError):
    node.sendall(abuses[sys.argv[2]])
print("begun", flush=True)
sys.stdin.read()

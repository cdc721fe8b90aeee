"""An attacker on the switch, who reads what the machines send, and sends their datagrams again."""
import contextlib
import socket
import time

from .record import now

ALL_PROTOCOLS, IPV4 = 3, b"\x08\x00"
PROTOCOL_AT, UDP_CHECKSUM_AT, UDP_PAYLOAD_AT = 23, 40, 42  # In a frame whose IP header has no options.
SECRETS = (b"/mnt/jobs/", b"/mnt/work/", b" hello ", b" reaped ")  # Jobs' arguments, environments and output are full of these.


class Tap:
    def __init__(self, ports, seconds):
        self.datagrams, self.segments, self.legible = [], 0, []
        for port in ports:
            with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS)) as tap:
                tap.bind((port, ALL_PROTOCOLS))
                tap.settimeout(0.1)
                end = now() + seconds / len(ports)
                while now() < end:
                    with contextlib.suppress(TimeoutError):
                        self.take(*tap.recvfrom(1 << 16))

    def take(self, frame, address):
        port, _, direction, *_ = address
        if direction != socket.PACKET_OUTGOING or frame[12:14] != IPV4:
            return
        self.legible += [secret.decode() for secret in SECRETS if secret in frame]
        self.segments += frame[PROTOCOL_AT] == socket.IPPROTO_TCP
        if frame[PROTOCOL_AT] == socket.IPPROTO_UDP and len(frame) > UDP_PAYLOAD_AT:  # A checksum of 0 is none.
            self.datagrams.append((port, frame[:UDP_CHECKSUM_AT] + bytes(2) + frame[UDP_PAYLOAD_AT:]))

    def replay(self, draw, seconds):
        end = now() + seconds
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
            while now() < end:
                for port, frame in self.datagrams:
                    damaged = bytearray(frame)
                    damaged[draw.randrange(UDP_PAYLOAD_AT, len(frame))] ^= 1 << draw.randrange(8)
                    for copy in (frame, damaged):
                        sender.sendto(copy, (port, 0))
                time.sleep(0.4)

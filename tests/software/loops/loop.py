"""Answers each line of its input after a timer and some work on another thread, and counts its signals."""
import asyncio
import hashlib
import os
import signal
import socket
import sys


async def main():
    loop, signals, tick = asyncio.get_running_loop(), [], asyncio.Event()
    loop.add_signal_handler(signal.SIGUSR2, signals.append, 1)
    loop.add_signal_handler(signal.SIGALRM, tick.set)
    signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
    lines = asyncio.StreamReader()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    (_, sender), (receiver, _kept) = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
    print(os.getpid(), flush=True)
    digest = b"0"
    async for line in lines:
        sender.write(line)
        tick.clear()
        await asyncio.gather(tick.wait(), asyncio.sleep(0.003))
        digest = await asyncio.to_thread(hashlib.pbkdf2_hmac, "sha256", await receiver.readline(), digest, 5000)
        print(line.strip(), digest.hex(), flush=True)
    while len(signals) < int(sys.argv[1]):
        await asyncio.sleep(0.005)
    signal.setitimer(signal.ITIMER_REAL, 0)
    print("signals too many:", len(signals) - int(sys.argv[1]))

asyncio.run(main())

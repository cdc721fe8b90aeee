# Copying memory ahead while a program runs

**The problem.** A move froze a program for as long as its memory took to send: 11 s for 2 GiB, measured. A balancer cannot follow load at that price,
and every signal but SIGKILL waited too.

All figures are from one virtual machine of 32 cores that other work kept at a load of 30 to 80, with both nodes on it. None is from separate machines.
`bench/native/large_move.py` gave them. Its freeze is the gap that a thread inside the program sees, and its plain copy goes from memory through TCP into fresh memory, with no cipher.

## Result

| Program | Link | Moves | Frozen, median and worst, ms | Whole move | Times a plain TCP copy |
|---|---|---|---|---|---|
| C, 512 MiB, rewriting 20 MiB/s | Shared memory | 4 | 7.9, 10.7 | 0.69 s | 1.3 |
| C, 1 GiB, the same | TLS | 4, in each of three runs | 7.0 to 8.4, 15.1 | 2.3 to 4.2 s | 2.2 to 3.1 |
| C, 1 GiB, rewriting 1 GiB/s | TLS | 2 | 17.8, 25.2 | 3.0 and 4.5 s | |
| Blender, rendering, 2.1 GiB | TLS | 7 | 29.7, 35.6 | 3.5 s | 2.1 |

Of Blender's memory, 1.7 GiB is a block that the scene's script holds (`bench/native/large_scene.py`). After 8 moves its picture was the same, byte for byte, as under plain Linux.
The aim for the freeze, 50 ms at the median, is met; seven moves say little about a p99. **The aim for the whole move, 1.5 times, is missed over TLS.**

## Where the pages wait

Anonymous pages pass from one process to another only by `fork`, and `exec` drops them. So the pages must go straight into the process that will be the program. The options, all only reasoned:

| Option | Why not |
|---|---|
| Collect them in a memfd, and map that privately | The memory would be a file's for ever: `MADV_DONTNEED` would bring old contents back, and written pages would exist twice |
| Collect them in the zygote's child, and never `exec` | `/proc/self/exe` would name the daemon, and changing that takes a privilege |
| Start an ordinary copy at the freeze, and take its descriptors with `pidfd_getfd` | Yama forbids that between the two, and it costs a second start in the freeze |
| **Execute the program early with nothing open, and inject descriptors, limits and filter at the freeze** | Chosen. It costs a second, one-rule filter, since an injected run ends by a trap, and `move/furnishing.cc` must be kept in step with `trace/child.cc` |

The copy has the real mappings from the start, and both ends work out the same difference from one layout to the next. Blender has 1,900 mappings, which would otherwise be made in the freeze.

The core does not ask a host whether to copy ahead, since that would add a round trip to every small move. The first freeze simply answers with an outline. That also finds every refusal before any memory is sent.

## A wrong guess that lost data

The first version registered the whole address space again in each round, and trusted "written", on the theory that a mapping which `mremap` moves loses its protection and so reads as written.
The word-by-word test of `mremap` failed in its second run. Repeated, **23 of 191 moves gave a wrong word.**

The explanation is reasoned from the kernel's behaviour, not traced. A moved mapping may merge with a neighbour, and the merged whole is then unregistered. The neighbour's pages keep the bit that says "protected",
while writes to them now go through. Registered again, they look clean for ever.

Now each round asks of each mapping whether it is still watched. One that is not is registered, explicitly unprotected, and sent again, and the last scan counts any unwatched page as written. With that, 0 of 194 moves
in the same run went wrong, and 0 of 252 in another.

## What the freeze may not do

- **Read `smaps`.** It took 58 ms for Blender. The freeze reads `maps`, and the filter traps the three kinds of `madvise` that only `smaps` would show. The first rule also fell back on `smaps` if any memory was locked.
  Blender locks 16 KiB, and was frozen for 122 ms. Now locked mappings are remembered from a round, and believed if they have the same ranges and add up to `VmLck`: 30 ms.
- **Trust a scan for written pages alone.** Where a whole page table has been freed, a dropped page might not be reported at all, so the scan asks for "written or not present". Only files' mappings are asked whether a page is the file's.
- **Turn the clock back.** The copy's time namespace is fixed when it starts. If the machines disagree about the time of day, the copy sleeps off the difference before it runs. That is reasoned, and has no test.

## The speed of the link

Chunks of 256 KiB are read and written on threads, in buffers that are used again, with 16 under way. Daemons let at most 6 onto one link, over all moves, and as few as 2 if acknowledgements come late,
so that a Ctrl-C does not queue behind them. That bound is reasoned; the delay was not measured.

Over TLS each daemon spends about 1.3 s of processor time on a GiB: 41% in the kernel, 27% in `memmove` and 24% in the cipher. That caps a move near 750 MiB/s. Under load the daemons were busy only a third of the time,
so the rest is waiting for a processor with a small window. Giving them short scheduler slices for the whole copy did nothing that could be seen (2.7 s against 2.3, four moves each), and was taken out again;
the last two rows above were measured with it in. What is left to try is fewer copies of each byte, of which each daemon makes about six, or a connection of its own for bulk data.
On a link slower than that cap, the move should keep pace with a plain copy, but that too is only reasoned.

With a few of those copies gone, on an otherwise idle machine at c23a40f, 2 GiB moved over TLS in 3.3 s, which is **still 2.0 times** a plain copy. It was frozen for 7.3 ms at the median of five moves, and 13.9 at worst.
Rewritten at 2 GiB/s it moved in 9.4 s, frozen for 25 and 27 ms. Between two virtual machines, whose plain copy ran at 200 MiB/s, 512 MiB took 4.7 s, or 1.8 times that. It was frozen for 11 ms in one direction and 73 in the other,
twice each, and we did not find out why. Two moves of 2 GiB there took 16.8 and 15.5 s, frozen for 207 and 18 ms. After a move of 2.1 GiB on a busy machine, frozen for 43 ms, Blender again made the same picture. The guess that a slow link would hide our costs was wrong, at least for a link that itself uses the processors.

## Reads that go straight into memory

A read with `O_DIRECT` takes hold of its pages when it begins, which is when they count as written, and the device fills them later. A page that was protected and copied in between was wrong for good. The first defence was to freeze
a program that had such a file open, and it missed one that opened the file only meanwhile.

| Option | Trouble | |
|---|---|---|
| Trap every open with `O_DIRECT` | It lengthens every program's filter, and misses a FUSE file system that is direct by its own choice | Reasoned only |
| Watch `read_bytes` in `/proc` | Any read from a disk would then freeze the program for the whole copy | Reasoned only |
| **Protect a whole round's pages, have each thread stop once, and only then read** | A page that is written between the round's start and its turn is now sent twice | Built |

A thread that has stopped is in no call, so whatever takes hold of a page after that is seen. An asynchronous read outlasts its call, but its context has a mapping, and pages that were protected while there is one are sent again in the freeze.
Programs that use `O_DIRECT` are now copied ahead like any other. The test of this found a wrong word in one of four runs of the old code, and in none of four of the new. Its first version kept the file open nearly all the time, and so could not fail.

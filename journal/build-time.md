# Compiling a folder's sources together

**The problem.** A build from cold and its lint were the first ten minutes of `make test`, and a change to one header of the core cost as much again.
On a virtual machine whose host took 55 to 75% of its 32 cores, the three programs' 691 files were two thirds done after 12 minutes.

## Where the time went

Processor seconds for `native/process/pumps.cc`, one run each on that machine.

| How | Seconds |
|---|--:|
| As it was, `-O2 -g1` | 15.1 |
| `-O0` | 12.7 |
| Only parsing | 10.8 |
| `-O1`, with the folder's main headers precompiled, which itself takes 36 s | 6.5 |
| clang at `-O1`, likewise, with templates instantiated in the header | 4.3 |
| `-O1`, as one of eight files compiled together | 2.6 |

We had guessed at the optimizer. Seven tenths is reading the same headers again. Precompiling only the libraries' headers saved a quarter, since most of it is our own templates.

## The choice

Each folder's sources are compiled in groups of up to twelve. The three programs then took 40 minutes of processor time, where the files done singly had averaged 12 s, or 140 minutes in all.
clang-tidy reads the same groups. A change to one source now costs its whole group, which is about twice one file.

- **CMake's `UNITY_BUILD`** writes absolute paths, so checkouts would share no cache. Its batches also shift whenever a file is added, and bring new clashes of names to unrelated changes.
- **Renaming** the 70 private names that two files of a folder share would touch many files for no other reason. `cmake/groups.txt` keeps such files apart instead.

**The risk** is that a source sees the private names of those before it in its group. Nearly always that is an error from the compiler. It could also pick another overload in silence, so no group has one private name twice.

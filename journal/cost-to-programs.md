# What vproc costs a program, against 2262ee74

`taskset -c 0-3 bench/tax/run --runs 1`, three times for each build, on quiet virtual machines with Linux 6.18. The cells are ratios to Linux, and all outputs were equal.
*Old* is 2262ee74, and *middle* is the median of 0b348205. Those two ran in turn on one machine. *New* is d7da199c, on another of the same kind.
**It did not alternate with the old build,** which did not start there, probably since we gave it the new rig and not its own (`--lib`).
The benchmark's folder counts as each machine's own disk, so far rows compare files that a real farm would have on its server.

**Slower than they were,** in bold, where the new median is above all three old runs. Far away, node's start, `fork` with `exec`, `vp run true`, `--detach` and `need true` now [wait for the model](marks.md#what-a-far-program-waits-for), which the old build never asked.
We did not find the cause for lines to the client's file, bulk input, or node's start at home.

| | Home: old | middle | new | Far: old | middle | new |
|---|---|---|---|---|---|---|
| python-imports | 2.57, 2.42, 2.90 | 1.10 | 1.04, 1.33, 1.00 | 2.72, 2.28, 2.89 | 1.52 | 1.54, 2.02, 1.58 |
| python-pool | 5.9, 6.5, 8.3 | 1.11 | 0.75, 1.40, 0.88 | 5.9, 6.5, 11.2 | 1.16 | 1.04, 1.74, 1.47 |
| blender-start | 1.79, 1.73, 1.69 | 1.04 | 0.99, 1.37, 1.03 | 1.94, 1.62, 1.52 | 1.39 | 1.20, 1.64, 1.30 |
| blender-frame | 1.73, 1.67, 1.59 | 1.13 | 1.02, 0.93, 1.05 | 2.06, 1.90, 1.80 | 1.26 | 1.15, 1.07, 1.22 |
| povray | 1.27, 0.99, 1.09 | 0.95 | 0.85, 0.96, 1.09 | 1.17, 0.97, 1.06 | 1.03 | 0.98, 1.04, 1.08 |
| oiiotool | 1.34, 1.22, 1.46 | 1.03 | 1.08, 0.92, 1.10 | 1.29, 1.60, 1.31 | 1.10 | 1.18, 1.03, 1.19 |
| ffmpeg-pipe | 1.99, 3.6, 1.71 | 1.11 | 1.01, 1.38, 1.31 | 1.97, 2.60, 1.70 | 1.43 | 1.21, 1.36, 1.21 |
| jvm-start | 2.66, 3.7, 2.76 | 1.77 | 1.75, 1.73, 1.23 | 2.88, 3.4, 2.72 | 2.42 | 2.30, 2.93, 1.82 |
| node-start | 1.89, 1.91, 1.79 | 1.88 | **1.86, 2.69, 2.03** | 1.84, 1.79, 1.83 | 2.38 | **2.30, 3.7, 2.32** |
| make | 12.8, 13.5, 11.4 | 2.56 | 2.30, 1.83, 1.95 | 11.8, 12.5, 13.3 | 7.5 | 6.4, 5.4, 5.3 |
| find | 38, 53, 38 | 2.75 | 2.65, 2.12, 2.61 | 41, 60, 35 | 13.1 | 12.6, 9.9, 12.7 |
| tar | 29, 26, 25 | 1.57 | 1.85, 1.21, 1.50 | 32, 28, 25 | 7.7 | 8.3, 7.0, 7.8 |
| git-status | 110, 89, 106 | 2.09 | 2.10, 2.04, 2.50 | 106, 93, 94 | 13.1 | 13.3, 15.4, 20 |
| cp-r | 23, 23, 21 | 2.26 | 3.2, 2.06, 2.58 | 24, 22, 21 | 6.1 | 7.0, 4.6, 5.7 |
| bash-loop | 7.6, 6.5, 6.8 | 3.1 | 3.1, 2.97, 3.0 | 7.6, 6.6, 6.9 | 5.6 | 5.5, 4.7, 4.8 |
| zip | 42, 45, 40 | 1.16 | 1.14, 1.11, 1.18 | 45, 41, 40 | 9.2 | 9.9, 9.2, 10.4 |
| grep-r | 19.7, 18.5, 18.2 | 1.78 | 1.79, 1.46, 1.69 | 21, 21, 18.0 | 6.6 | 6.6, 6.1, 6.3 |
| cmake | 3.9, 4.1, 3.7 | 1.77 | 1.75, 1.48, 1.89 | 3.8, 4.5, 3.8 | 3.0 | 2.93, 2.97, 2.85 |
| sqlite | 21, 21, 21 | 3.7 | 5.5, 4.6, 6.1 | 21, 20, 19.6 | 5.2 | 4.9, 4.2, 5.7 |
| perl | 2.62, 2.53, 2.71 | 1.08 | 1.16, 1.05, 1.11 | 2.60, 2.41, 2.81 | 1.77 | 1.54, 1.63, 1.52 |
| xargs | 8.3, 8.2, 8.6 | 4.4 | 4.3, 5.1, 4.3 | 8.6, 8.8, 8.1 | 5.7 | 5.9, 6.7, 5.2 |
| parallel |  |  | 1.92, 2.51, 2.28 |  |  | 2.81, 3.7, 3.1 |
| zstd | 1.10, 1.20, 1.30 | 1.08 | 1.04, 1.04, 1.01 | 1.11, 1.17, 1.21 | 1.12 | 1.10, 1.10, 1.24 |
| python-threads | 2.24, 2.42, 2.28 | 1.22 | 1.31, 1.20, 1.10 | 2.14, 2.34, 2.11 | 1.44 | 1.40, 1.43, 1.26 |
| python-server | 6.5, 6.6, 7.4 | 4.4 | 3.8, 4.8, 4.5 | 5.9, 6.1, 6.8 | 4.3 | 4.0, 5.7, 4.5 |
| textures | 51, 47, 27 | 1.89 | 1.63, 1.69, 1.90 | 50, 45, 28 | 4.6 | 5.1, 4.9, 5.1 |
| render-to-file | 2.51, 2.42, 2.48 | 1.21 | 1.06, 1.23, 1.09 | 16.7, 16.8, 18.2 | 1.11 | 1.09, 1.26, 1.34 |
| render-to-appended-file | 2.52, 2.10, 2.70 | 1.15 | 1.02, 1.06, 1.31 | 19.2, 14.7, 21 | 1.22 | 1.19, 1.11, 1.12 |
| render-to-pipe | 2.17, 2.26, 2.57 | 1.10 | 1.10, 1.08, 1.05 | 4.9, 4.4, 6.2 | 1.17 | 1.11, 1.25, 1.39 |
| render-to-terminal | 11.3, 10.0, 11.7 | 1.12 | 1.04, 1.13, 1.24 | 12.0, 12.3, 12.4 | 1.11 | 1.15, 1.07, 1.22 |
| getuid | 1.31, 1.40, 1.37 | 1.33 | 1.32, 1.41, 1.33 | 1.57, 1.32, 1.04 | 1.35 | 1.44, 1.32, 1.33 |
| fstat | 1.33, 1.21, 1.22 | 1.23 | 1.10, 0.98, 1.16 | 1.09, 1.25, 1.03 | 1.20 | 1.07, 0.94, 1.15 |
| pread | 1.16, 1.21, 1.46 | 1.20 | 1.15, 1.20, 1.18 | 1.14, 1.21, 1.22 | 1.16 | 1.22, 1.19, 1.21 |
| mmap | 1.15, 1.02, 1.06 | 1.02 | 1.12, 0.72, 0.97 | 0.95, 1.08, 1.00 | 1.02 | 1.11, 0.78, 0.96 |
| stat | 90, 90, 88 | 1.11 | 1.04, 1.06, 1.11 | 92, 84, 95 | 15.8 | 15.1, 14.2, 15.1 |
| stat-usr | 70, 72, 91 | 1.11 | 1.18, 1.14, 1.10 | 70, 78, 82 | 10.3 | 14.2, 11.7, 11.9 |
| stat-link | 154, 143, 174 | 1.09 | 1.16, 0.98, 1.08 | 149, 133, 179 | 13.0 | 13.1, 12.0, 12.9 |
| stat-tmp-missing | 182, 186, 185 | 0.41 | 0.41, 0.40, 0.40 | 240, 264, 269 | 7.8 | 7.7, 11.0, 7.7 |
| open | 71, 83, 85 | 1.02 | 1.04, 1.18, 1.08 | 78, 89, 90 | 7.8 | 8.4, 7.8, 7.8 |
| create | 16.1, 17.8, 18.1 | 3.5 | 3.6, 4.6, 3.6 | 19.3, 19.0, 18.6 | 3.5 | 5.3, 4.0, 3.7 |
| create-tmp | 38, 58, 34 | 6.2 | 6.0, 6.0, 5.9 | 81, 206, 86 | 7.1 | 7.2, 7.4, 8.3 |
| read | 4.0, 4.6, 3.5 | 1.18 | 1.20, 1.25, 1.26 | 4.0, 4.5, 3.5 | 1.15 | 1.26, 1.18, 1.11 |
| write | 4.5, 4.9, 4.2 | 1.19 | 1.22, 1.36, 1.36 | 4.6, 4.5, 4.1 | 1.22 | 1.17, 1.21, 1.17 |
| writev | 82, 88, 80 | 1.12 | 1.28, 1.05, 1.17 | 83, 91, 94 | 1.12 | 1.15, 0.91, 1.16 |
| poll | 288, 325, 320 | 115 | 105, 106, 124 | 302, 271, 307 | 111 | 114, 119, 119 |
| fork-exec | 2.52, 3.3, 2.96 | 2.50 | 3.0, 2.42, 2.74 | 2.53, 2.62, 2.78 | 3.2 | **4.2, 3.0, 3.3** |
| thread | 7.9, 6.8, 6.9 | 5.9 | 4.9, 5.1, 5.2 | 8.1, 6.0, 7.2 | 6.3 | 4.7, 4.9, 5.7 |
| signal-self | 0.43, 0.63, 0.47 | 0.44 | 0.46, 0.43, 0.47 | 0.45, 0.46, 0.33 | 0.46 | 0.44, 0.46, 0.43 |
| signal-child | 20, 9.4, 17.2 | 10.0 | 10.4, 14.1, 14.1 | 19.0, 11.1, 16.4 | 10.0 | 9.8, 14.8, 13.5 |
| stat-threaded | 298, 325, 287 | 1.11 | 1.07, 1.34, 1.14 | 291, 308, 254 | 16.0 | 16.0, 17.5, 14.9 |
| open-threaded | 120, 170, 163 | 1.07 | 1.16, 1.21, 0.99 | 130, 166, 146 | 8.6 | 9.5, 10.0, 7.3 |
| read-threaded | 138, 137, 97 | 1.19 | 0.92, 0.96, 1.26 | 123, 132, 95 | 1.16 | 0.87, 0.89, 1.23 |
| write-threaded | 101, 112, 103 | 1.18 | 1.08, 0.97, 1.16 | 93, 113, 100 | 1.16 | 1.14, 1.15, 1.17 |
| signal-self-threaded | 139, 136, 127 | 97 | 113, 112, 92 | 160, 144, 119 | 93 | 101, 110, 97 |
| run-true | 17.0, 18.1, 15.7 | 18.1 | 17.5, 17.2, 16.7 | 18.7, 19.5, 18.7 | 25 | **24, 22, 23** |
| run-detach | 4.7, 5.0, 4.1 | 4.8 | 4.6, 4.4, 3.8 | 4.4, 4.5, 4.1 | 5.5 | **5.7, 5.2, 4.8** |
| need-true | 8.3, 6.9, 8.6 | 7.9 | 8.1, 7.4, 6.8 | 9.4, 8.8, 9.0 | 10.1 | **10.8, 9.7, 9.4** |
| ps | 0.42, 0.44, 0.38 | 0.45 | 0.38, 0.39, 0.37 | 0.46, 0.50, 0.37 | 0.47 | 0.38, 0.38, 0.40 |
| bulk-to-client-file | 25, 26, 23 | 1.58 | 1.47, 1.51, 1.78 | 42, 40, 36 | 44 | 40, 44, 41 |
| bulk-to-client-pipe | 9.8, 10.3, 8.9 | 3.8 | 2.85, 3.4, 2.03 | 14.0, 16.8, 15.1 | 6.3 | 5.0, 5.9, 3.7 |
| lines-to-client-file | 50, 50, 60 | 2.29 | 2.04, 1.80, 1.95 | 81, 71, 95 | 97 | **104, 92, 104** |
| lines-to-client-pipe | 4.3, 3.8, 4.7 | 2.18 | 2.03, 1.91, 2.24 | 4.0, 4.3, 4.5 | 3.4 | 3.1, 2.90, 3.4 |
| bulk-from-client-pipe | 25, 25, 29 | 26 | **36, 30, 32** | 37, 39, 44 | 41 | **57, 49, 48** |
| lines-from-client-pipe | 171, 129, 140 | 145 | 146, 139, 140 | 266, 180, 223 | 193 | 231, 180, 223 |

Far rows are of a second job, which finds [the model's inventory](marks.md) made. The first gave 3.3, 4.0 and 3.4 for Python's imports, which is **slower** than the old 2.6, 2.6 and 2.9.
It gave 24, 21 and 24 for `find`, against 39, 69 and 36, and 2.1, 2.3 and 2.3 for Blender's start.

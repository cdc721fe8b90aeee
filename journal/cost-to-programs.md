# What vproc costs a program, against 2262ee74

`taskset -c 0-3 bench/tax/run --runs 1`, three times for each of 2262ee74 and 0b348205 in turn, on a quiet virtual machine with Linux 6.18. Each cell has the three runs' ratios to Linux. All outputs were equal.
The row `parallel` was skipped for want of its program. The host was busy during the second run of each. The benchmark's folder counts as each machine's own disk, so far rows compare files that a real farm would have on its server.

**Slower than they were,** in bold, where the new median is above all three old runs. Far away, those are node's start, `fork` with `exec`, `vp run true`, `--detach`, `need true`, and output to the client's file.
At home it is only `vp ps`, by very little. The old build compared nothing with the model, which is the likely cause of the first five. We did not look for the cause of the others.

| | Old, home | New, home | Old, far | New, far |
|---|---|---|---|---|
| python-imports | 2.57, 2.42, 2.90 | 0.81, 1.10, 1.23 | 2.72, 2.28, 2.89 | 1.27, 1.66, 1.52 |
| python-pool | 5.9, 6.5, 8.3 | 0.81, 1.41, 1.11 | 5.9, 6.5, 11.2 | 1.03, 1.67, 1.16 |
| blender-start | 1.79, 1.73, 1.69 | 1.17, 0.99, 1.04 | 1.94, 1.62, 1.52 | 1.55, 1.32, 1.39 |
| blender-frame | 1.73, 1.67, 1.59 | 1.20, 1.13, 1.08 | 2.06, 1.90, 1.80 | 1.26, 1.48, 1.20 |
| povray | 1.27, 0.99, 1.09 | 0.97, 0.88, 0.95 | 1.17, 0.97, 1.06 | 1.21, 0.95, 1.03 |
| oiiotool | 1.34, 1.22, 1.46 | 1.03, 0.92, 1.07 | 1.29, 1.60, 1.31 | 1.11, 0.96, 1.10 |
| ffmpeg-pipe | 1.99, 3.6, 1.71 | 1.11, 0.97, 1.15 | 1.97, 2.60, 1.70 | 1.43, 1.45, 1.39 |
| jvm-start | 2.66, 3.7, 2.76 | 1.77, 1.80, 1.50 | 2.88, 3.4, 2.72 | 2.42, 2.64, 2.03 |
| node-start | 1.89, 1.91, 1.79 | 1.83, 1.88, 2.00 | 1.84, 1.79, 1.83 | **2.38, 2.51, 2.20** |
| make | 12.8, 13.5, 11.4 | 2.56, 2.48, 2.83 | 11.8, 12.5, 13.3 | 7.5, 7.2, 7.7 |
| find | 38, 53, 38 | 2.75, 2.93, 2.64 | 41, 60, 35 | 12.8, 13.4, 13.1 |
| tar | 29, 26, 25 | 1.57, 1.86, 1.53 | 32, 28, 25 | 7.3, 8.8, 7.7 |
| git-status | 110, 89, 106 | 1.97, 2.11, 2.09 | 106, 93, 94 | 13.1, 12.5, 15.0 |
| cp-r | 23, 23, 21 | 2.26, 2.20, 2.40 | 24, 22, 21 | 6.1, 5.8, 6.3 |
| bash-loop | 7.6, 6.5, 6.8 | 3.4, 2.78, 3.1 | 7.6, 6.6, 6.9 | 5.6, 5.2, 5.6 |
| zip | 42, 45, 40 | 1.39, 1.16, 0.85 | 45, 41, 40 | 9.4, 9.2, 7.1 |
| grep-r | 19.7, 18.5, 18.2 | 1.78, 1.64, 2.21 | 21, 21, 18.0 | 6.6, 6.1, 8.0 |
| cmake | 3.9, 4.1, 3.7 | 1.77, 1.95, 1.40 | 3.8, 4.5, 3.8 | 3.1, 3.0, 2.72 |
| sqlite | 21, 21, 21 | 3.6, 4.1, 3.7 | 21, 20, 19.6 | 5.2, 5.8, 5.2 |
| perl | 2.62, 2.53, 2.71 | 0.84, 1.35, 1.08 | 2.60, 2.41, 2.81 | 1.39, 1.94, 1.77 |
| xargs | 8.3, 8.2, 8.6 | 4.4, 4.4, 3.9 | 8.6, 8.8, 8.1 | 6.0, 5.7, 5.3 |
| zstd | 1.10, 1.20, 1.30 | 1.28, 1.08, 1.00 | 1.11, 1.17, 1.21 | 1.14, 1.05, 1.12 |
| python-threads | 2.24, 2.42, 2.28 | 1.22, 1.42, 1.17 | 2.14, 2.34, 2.11 | 1.42, 2.13, 1.44 |
| python-server | 6.5, 6.6, 7.4 | 3.7, 4.6, 4.4 | 5.9, 6.1, 6.8 | 3.9, 5.0, 4.3 |
| textures | 51, 47, 27 | 2.12, 1.89, 1.61 | 50, 45, 28 | 5.1, 4.6, 4.5 |
| render-to-file | 2.51, 2.42, 2.48 | 1.17, 1.25, 1.21 | 16.7, 16.8, 18.2 | 1.11, 1.40, 1.11 |
| render-to-appended-file | 2.52, 2.10, 2.70 | 1.12, 1.15, 1.21 | 19.2, 14.7, 21 | 1.26, 1.22, 1.12 |
| render-to-pipe | 2.17, 2.26, 2.57 | 1.03, 1.10, 1.14 | 4.9, 4.4, 6.2 | 1.13, 1.42, 1.17 |
| render-to-terminal | 11.3, 10.0, 11.7 | 1.17, 1.12, 1.08 | 12.0, 12.3, 12.4 | 1.16, 1.11, 1.10 |
| getuid | 1.31, 1.40, 1.37 | 1.33, 0.98, 1.35 | 1.57, 1.32, 1.04 | 1.33, 1.38, 1.35 |
| fstat | 1.33, 1.21, 1.22 | 1.16, 1.23, 1.31 | 1.09, 1.25, 1.03 | 1.16, 1.20, 1.47 |
| pread | 1.16, 1.21, 1.46 | 1.20, 1.25, 1.10 | 1.14, 1.21, 1.22 | 1.19, 0.98, 1.16 |
| mmap | 1.15, 1.02, 1.06 | 1.18, 1.02, 1.01 | 0.95, 1.08, 1.00 | 1.03, 1.02, 1.01 |
| stat | 90, 90, 88 | 1.07, 1.12, 1.11 | 92, 84, 95 | 16.7, 15.8, 14.8 |
| stat-usr | 70, 72, 91 | 1.12, 1.11, 0.99 | 70, 78, 82 | 11.6, 9.3, 10.3 |
| stat-link | 154, 143, 174 | 1.09, 1.25, 1.07 | 149, 133, 179 | 13.0, 14.8, 13.0 |
| stat-tmp-missing | 182, 186, 185 | 0.41, 0.39, 0.41 | 240, 264, 269 | 7.8, 7.8, 7.5 |
| open | 71, 83, 85 | 1.02, 0.85, 1.09 | 78, 89, 90 | 9.2, 5.5, 7.8 |
| create | 16.1, 17.8, 18.1 | 3.5, 3.5, 3.5 | 19.3, 19.0, 18.6 | 3.5, 3.7, 3.4 |
| create-tmp | 38, 58, 34 | 6.2, 6.4, 6.0 | 81, 206, 86 | 7.1, 8.6, 7.1 |
| read | 4.0, 4.6, 3.5 | 1.06, 1.18, 1.18 | 4.0, 4.5, 3.5 | 1.09, 1.15, 1.20 |
| write | 4.5, 4.9, 4.2 | 1.38, 1.19, 1.19 | 4.6, 4.5, 4.1 | 1.20, 1.22, 1.22 |
| writev | 82, 88, 80 | 1.09, 1.12, 1.16 | 83, 91, 94 | 1.06, 1.12, 1.15 |
| poll | 288, 325, 320 | 115, 121, 111 | 302, 271, 307 | 111, 122, 108 |
| fork-exec | 2.52, 3.3, 2.96 | 2.29, 2.88, 2.50 | 2.53, 2.62, 2.78 | **2.75, 3.5, 3.2** |
| thread | 7.9, 6.8, 6.9 | 5.8, 6.7, 5.9 | 8.1, 6.0, 7.2 | 6.2, 8.6, 6.3 |
| signal-self | 0.43, 0.63, 0.47 | 0.36, 0.46, 0.44 | 0.45, 0.46, 0.33 | 0.37, 0.46, 0.46 |
| signal-child | 20, 9.4, 17.2 | 9.0, 10.0, 10.7 | 19.0, 11.1, 16.4 | 9.3, 10.0, 11.2 |
| stat-threaded | 298, 325, 287 | 1.04, 1.11, 1.11 | 291, 308, 254 | 16.0, 17.2, 15.2 |
| open-threaded | 120, 170, 163 | 1.04, 1.07, 1.18 | 130, 166, 146 | 8.6, 8.9, 8.2 |
| read-threaded | 138, 137, 97 | 1.19, 1.15, 1.23 | 123, 132, 95 | 1.16, 1.16, 1.18 |
| write-threaded | 101, 112, 103 | 1.13, 1.18, 1.19 | 93, 113, 100 | 1.12, 1.19, 1.16 |
| signal-self-threaded | 139, 136, 127 | 97, 98, 95 | 160, 144, 119 | 91, 105, 93 |
| run-true | 17.0, 18.1, 15.7 | 15.4, 18.1, 19.0 | 18.7, 19.5, 18.7 | **21, 28, 25** |
| run-detach | 4.7, 5.0, 4.1 | 5.6, 4.1, 4.8 | 4.4, 4.5, 4.1 | **5.5, 5.0, 5.5** |
| need-true | 8.3, 6.9, 8.6 | 8.2, 7.1, 7.9 | 9.4, 8.8, 9.0 | **11.3, 8.2, 10.1** |
| ps | 0.42, 0.44, 0.38 | **0.45, 0.49, 0.40** | 0.46, 0.50, 0.37 | 0.49, 0.47, 0.35 |
| bulk-to-client-file | 25, 26, 23 | 1.58, 1.83, 1.42 | 42, 40, 36 | **44, 45, 42** |
| bulk-to-client-pipe | 9.8, 10.3, 8.9 | 3.8, 1.69, 4.1 | 14.0, 16.8, 15.1 | 6.3, 3.1, 6.9 |
| lines-to-client-file | 50, 50, 60 | 1.91, 2.31, 2.29 | 81, 71, 95 | **96, 106, 97** |
| lines-to-client-pipe | 4.3, 3.8, 4.7 | 2.36, 2.13, 2.18 | 4.0, 4.3, 4.5 | 3.6, 3.4, 3.4 |
| bulk-from-client-pipe | 25, 25, 29 | 39, 26, 25 | 37, 39, 44 | 54, 39, 41 |
| lines-from-client-pipe | 171, 129, 140 | 151, 124, 145 | 266, 180, 223 | 236, 160, 193 |

Far rows are of a second job, which finds [the model's inventory](marks.md) made. The first gave 3.0, 3.4 and 4.0 for Python's imports, which is **slower** than the old 2.6, 2.6 and 2.9.
It gave 27, 29 and 25 for `find`, against 39, 69 and 36.

# room-12: from bash, `need` ran vsh's builtins and dropped the caller's affinity

`need echo -e` printed `-e`, and `taskset -c N need nproc` printed the number of all processors.

**Found by** an independent review of version 0.2.0 (f0d7619).

The program `need` becomes a managed shell. That shell preferred its own builtins, and knew nothing of the real process's scheduling.

The program now prefers a program on the `PATH`, as `env` does. It runs a builtin only if no program has that name: a first attempt ran none, and broke `need whereami` from bash. A managed shell keeps the affinity, scheduling policy, I/O priority and personality of the real process that it replaced, and gives them to the programs that it starts. The idle class is left out, since it may be the daemon that put the caller there.

The case is `need-from-bash-runs-the-program-of-that-name`.

A command whose affinity names no processor of the machine that grants it room now fails to start, and says so. The image of a shell has one more field.

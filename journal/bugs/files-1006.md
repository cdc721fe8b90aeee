# files-1006: RWF_APPEND lost lines

Found by an independent test of the shared files of 0.3.0.

Two frames on two machines appended with `pwritev2` and `RWF_APPEND`. Half the lines were lost. On a proxy the call could give `EOPNOTSUPP`.

**Cause.** Only `O_APPEND` made a file a log. On a proxy the program had to go to the file's home, which a need with a tag cannot.

**Fix.** The filter traps that flag. On a shared file the append is made at the keeper, through a new opening.

**Tests.** `frames-that-append-by-rwf-append-lose-no-line`, and for proxies `seeded-changes-to-shared-files-look-as-on-one-kernel`.

**Cost.** An open and a trip to the keeper for each such call.

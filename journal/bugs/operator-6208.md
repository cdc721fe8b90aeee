# operator-6208: some arguments that name a local file do not tie the job

Found by an independent test of the settings.

A job is not tied to a file of `local_places` that it is given as `--name=FILE` after 16 other words, or by a relative name below its directory. Its frames read other machines' files of that name.

**Cause.** `files_among` (`cli/own_tmp.cc:114`) takes `--name=/path` for a relative name, looks at only 16 of those, and leaves out any that lies below the directory, though that may be another mount.

**Release.** Both fail on 0.3.0 too.

**Fix.** Arguments are no longer read for this. [A local place is always the submitting machine's](../local-places.md), by any name.

**Test.** `shot-keeps-a-local-scene-that-follows-many-arguments`, `shot-keeps-a-local-scene-that-lies-below-its-directory`.

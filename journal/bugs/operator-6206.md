# operator-6206: a local place that is a link ties nothing

Found by an independent test of the settings.

If an entry of `local_places` is a symbolic link, it is ignored in silence, and frames read other machines' files of the same name.

**Cause.** `read_places` (`daemon/config.cc:166`) keeps the entry as it is written, and paths are compared with it once their links are resolved. It is neither resolved nor refused.

**Release.** It fails on 0.3.0 too.

**Fix.** The daemon lists both the entry and where it leads. [A local place is always the submitting machine's](../local-places.md).

**Test.** `local-place-that-is-a-link-ties-its-users`.

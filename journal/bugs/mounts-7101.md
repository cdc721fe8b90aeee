# mounts-7101: an NFS 4 server that counts no changes can leave a name stale

Found by reading `nfsd4_change_attribute`. **Loud, and not mended:** such a mount is refused, unless the operator has said that its server counts.

**Cause.** Where the exported file system has no change counter, the server gives `ctime` in its place. Two changes to a folder within one tick of its clock then look like one, and a name that was looked up between them stays stale. `mounts/verdict.cc` took every NFS 4 server to count.

**Fix.** Declared, not guessed. `judge_nfs` takes NFS 4 only with `lookupcache=none`, or on the operator's word: `--counts-changes`, given to the `vp cluster plan` or `mark` that declares the folder, and kept with its marker.
Otherwise each call there fails, and the job names both remedies. `plan` warns beforehand. A farm on default options pays one option in a command that its upgrade runs anyway.

The word is not `refreshable`, though that is heeded too: given for a path, it would also admit a machine whose mount has fallen back to NFS 3. It goes by the mount's source and not its path, so another server's mount inside the folder does not inherit it.

**What was weighed.**

| Mend | What is wrong with it |
|---|---|
| Ask the client which kind of server it has | It knows, but shows that nowhere |
| Drop the folder's names | Linux has no such call. Even the walk after `ESTALE` trusts a missing name |
| Wait a tick after a folder has changed, before any lookup | Another program's refresh can bring a newer time in between. And every farm would wait |
| Probe through two mounts, when a folder is marked | It must write there, which a squashed root seldom may. It cannot reach an automounter's folders |
| Ask the server itself | Linux 6.13 and later give `ctime` too, and are sound, since their clock is fine |
| Refuse NFS 4 without `lookupcache=none`, as NFS 3 is | It would end the promise of default options for all the servers that do count |

A probe is also unsound as a default. It proves something only if two changes and a lookup fall within one tick of the server's clock, and a server whose changes take longer than that while it is probed would pass.

**What is left.** A wrong word gives stale names, as a wrong `exact` does.

**Open.** The promise was for NFS's default options, and a job on such a server does not yet run with them. `script-runs-on-a-server-that-counts-no-changes` is expected to fail.

**Tests** that it is loud. `script-finds-a-frame-on-a-server-that-counts-no-changes`, whose server's tick is a second, where a real one's is 1 to 10 ms. It used to declare the mount `refreshable`, which is such a wrong word.
`word-for-a-server-that-counts-changes-holds-for-it-alone`, and `Verdict.Nfs4MustCacheNoNamesUnlessItsServerIsSaidToCountChanges`. Only the last holds the rule for the kernel's own client: the cases' mount is FUSE, which was refused before for another reason.

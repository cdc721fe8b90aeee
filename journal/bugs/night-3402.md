# night-3402: a link's stamp differs between the file server and its clients

Found by an independent test of the mend of [night-2104](night-2104.md), which has caused it.

If the script runs on the file server, and an input is named through a link on each machine's own disk, an evicted frame begins afresh with no notice.

**Cause.** `Stamps::add_link` (`files/receipts.cc:179`) counts a link only on a machine where it shares the file's device. The digests of two machines are then compared.

**Fix.** A link counts if it shares the file's mount, and not just its device.

**Not mended.** A server that has the link and the files in one mount.

**Test.** `frame-resumes-when-its-script-runs-on-the-file-server`.

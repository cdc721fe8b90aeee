# chance-4601: once the model was drained, a machine had "another `/usr/bin/cc`"

**Found by** a chance failure of `build-survives-a-drain`. That case drains the last node that runs a compiler, which is now and then the job's model.

**Cause.** With the model gone, a machine is compared with the programs that the model was seen to have. Such a stamp has the name by which the program was run, and the size and digest of the file at the end of its links.
It was also applied to a call that does not follow the last link, such as gcc's `readlink` of its own name. The link's text was then compared with the program's bytes.

**Fix.** A program's stamp is not applied to a link, unless the model reached that program through no link at all (`may_be_link_to`). Nor does it then excuse a silent model from being asked.

**Test.** `link-to-a-program-is-still-alike-once-the-model-is-drained`.

**Cost.** None. To run such a program, or to read it through its link, is compared as before.

# files-851: `single_machine` stayed set when a second machine joined

A cluster that was planned for one machine gives jobs that machine's `/tmp`. A second machine is added with a copy of its settings. Frames there found another `/tmp`, with status 0.

**Mended.** While another machine takes work, no process leaves a node that has the setting, and `vp nodes` says what to do. A job that arrives from a machine without the setting fails once it uses a file there.
The case is `job-keeps-one-tmp-though-a-second-machine-joins-a-lone-one`.

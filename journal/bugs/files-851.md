# files-851: `single_machine` stayed set when a second machine joined

A cluster that was planned for one machine gives jobs that machine's `/tmp`. A second machine is added with a copy of its settings. Frames there found another `/tmp`, with status 0.

**Mended.** On a node that has the setting, `/tmp` counts as [a difference](../unlike-machines.md), so a process that uses it goes to its job's model. `vp nodes` says what to do.
A first fix let no process leave such a node, which broke growing a farm as the manual says. If only the new machine is given `scratch`, the old one's jobs still find the farm's `/tmp` there, and only `vp nodes` tells.
The case is `job-keeps-one-tmp-though-a-second-machine-joins-a-lone-one`.

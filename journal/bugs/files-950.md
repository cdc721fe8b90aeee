# files-950: a program that was started through an old link ran the old version

Every machine had both versions of a renderer, and on one `/opt/current` still named the old. A child that executed `/opt/current/render` there, and was placed, ran the old one with status 0.
Its path was compared at its destination, where the link was right, but it carried the binary that its source had chosen. So it was for a link in a `#!` line, and for an old `#!` line.

**Found by** an independent test of 24 ways in which a machine can be out of date. Reading then found a sibling that needs no placement: programs were compared only by their bytes,
so a launcher that is the same in both versions ran from the old folder, and loaded the old libraries beside it.

**Mended.** Away from the model, an execution is compared before it is placed as well as after. One that is moved in between is executed anew by its path. A program on a machine's own disk must also have the model's path once its links are followed.

The case is `frame-runs-the-version-that-the-models-link-names`.

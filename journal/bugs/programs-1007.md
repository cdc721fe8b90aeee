# programs-1007: an enlarged pipe shrank in a drain

A pipe of 1 MiB held 64 KiB once its home had moved, so a parent that waited before it read hung.

**Found by** an independent test of real programs.

The home now asks the kernel for the size as it takes the pipe out, keeps it in the account that travels with the home, and gives it to the next kernel pipe.
The case is `enlarged-pipe-keeps-its-size-when-its-reader-moves`. It costs one call for each such move, and a field in its message.
A pipe that a reader makes again after its home's death has the usual size.

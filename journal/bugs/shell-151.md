# shell-151: a sleeping process's image had grown past its bound

`ShellImage.ExecSleepDropsTheShell` found 101 bytes where it allows fewer than 100. A stream's reference had gained a field, and an image held one reference for each descriptor.

**Found by** a failing test.

A descriptor with the same stream as the one before it, as stderr after `2>&1`, is now saved as its number alone. The test is unchanged. Cost: the format of saved descriptors has changed.

# files-12: what was left never came home, with status 0 and no message

Results stayed on a farm machine if a background process outlived the first one, or wrote into an inherited temporary folder, or if the shot was called "pulse".

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** A process with no parent dropped what a survivor shared. Files in a private folder were not listed. The default patterns matched any name that began
with `pulse-`.

**Fix.** The survivor takes the things over, and brings them when it ends. Files in private folders are listed. The patterns name PulseAudio's own paths, for
which a pattern may now begin with a slash.

**Shown by** `results-come-home-although-an-uploader-outlives-the-script`, `orphans-file-in-a-temporary-folder-comes-home`,
`frames-of-a-shot-called-pulse-are-brought`.

**Cost.** A process's record is larger while it fills a private folder.

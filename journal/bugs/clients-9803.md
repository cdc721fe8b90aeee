# clients-9803: the add-on took "1 5 9" for frame 159

Found by an independent test of the frames. **Mended.**

**How it showed.** The job gave 0 with that one picture. `-1` rendered the last frame, and then failed.

**Cause.** It removed all blanks, and Blender counts a negative frame from the end.

**Fix.** The list is checked before anything is saved, and passed on as typed.

**Cost.** None.

**Test.** `add-on-does-not-join-frames-that-are-parted-by-blanks`, `blender-add-on-refuses-what-the-farm-would-render-otherwise`.

# The add-on's frames failed once a File Output node's folder had been removed

Found by an independent test of the fixes.

**How it shows.** A scene has a File Output node. The artist removes the shot's folders of pictures, and runs `vp resume`. Every frame fails all its attempts, and its log says "this machine lacks /mnt/passes".
Before the add-on checked its files on the farm, Blender made the folder, and the job gave 0.

**Cause.** The add-on makes the output folders once, at submission, and `check_on_farm` requires them in every frame. `need -o` makes the pictures' own folder again, but nothing makes a node's.

**Fix.** No folder is required that is below the scene's or beside the pictures'. Any other still is, since it may be the workstation's own, and the passes would then be left on the workers with status 0.

**Test.** `add-ons-shot-is-resumed-after-its-folders-of-pictures-were-removed`

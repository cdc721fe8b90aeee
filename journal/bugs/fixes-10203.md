# The add-on's frames failed once a File Output node's folder had been removed

Found by an independent test of the fixes.

**How it shows.** A scene has a File Output node. The artist removes the shot's folders of pictures, and runs `vp resume`. Every frame fails all its attempts, and its log says "this machine lacks /mnt/passes".
Before the add-on checked its files on the farm, Blender made the folder, and the job gave 0.

**Cause.** The add-on makes the output folders once, at submission, and `check_on_farm` requires them in every frame. `need -o` makes the pictures' own folder again, but nothing makes a node's.

**Suggested fix.** Require instead the nearest folder above that existed before the submission, or accept any folder below the scene's own, which is known to be shared.

**Open.** `add-ons-shot-is-resumed-after-its-folders-of-pictures-were-removed`

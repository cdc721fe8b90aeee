# clients-9804: the add-on left pictures in the farm's /tmp, or beside the wrong folder

Found by an independent test of the clients. **Mended.**

**How it showed.** With `/tmp/renders/` the job gave 0, and the artist had no pictures. With `out/` every frame was rendered and then failed.

**Cause.** Only `/tmp` itself was refused, File Output nodes were not looked at, and a relative path meant different folders to the two Blenders.

**Fix.** One check refuses all these, for the output, File Output nodes and inputs. A relative path is taken if the artist's Blender is in the scene's folder too.

**Cost.** None.

**Test.** `blender-add-on-leaves-no-pictures-in-the-farms-tmp`, `blender-add-on-takes-an-output-path-with-no-slashes-in-front`, `blender-add-on-refuses-what-the-farm-would-render-otherwise`.

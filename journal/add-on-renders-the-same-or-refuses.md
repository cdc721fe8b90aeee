# The add-on renders the same, or refuses

**The problem.** Blender gives 0 without a texture, a disk cache, a driver or a simulation. Seven cases had status 0 with wrong or misplaced pictures.

**The rule.** What the artist's Blender can know is refused before anything is saved. What only the farm can know fails the frame before it renders.

| Question | Chosen | Not built, and why |
|---|---|---|
| A simulation that is not baked | Refuse | A bake on the farm is a second step, which must write the scene that every frame reads |
| A disk cache | A link under the copy's name, and `-i` | A copy can have many gigabytes, and would hold up the artist's Blender |
| Files outside the scene | `-i`, and a check in each frame | A trial job at submission sees one machine of many, and blocks Blender while the farm is busy or down |
| Which data count | What the scene reaches by `user_map`, but for brushes and the reference pictures of cameras and empties | All of the file would refuse a scene for a reference picture in `/tmp` |

**Whether scripts are allowed.** No property says so: `-y` and "Trusted Source" leave the preference as it was. So the add-on tries a driver of its own, and only if the scene has scripts.
The first trial called a function from `driver_namespace`. That was a wrong guess: Blender 3.4 allows any name that is there, even with `-Y`, so the farm ran the script of a scene that was not trusted.
`blender-add-on-runs-no-script-that-the-artist-has-not-allowed` caught it. The trial now calls a method, which needs trust.

**What is not checked.** Simulation nodes came after Blender 3.4, with which the add-on is tested. A script that an artist has run by hand is noticed only if a driver needs it.

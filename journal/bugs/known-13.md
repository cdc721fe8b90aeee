# known-13: a parked frame went on with a changed scene that was its stdin

Found by an independent test of the known limits. `sh -c 'render <scene'` made a picture of two scenes.

**Cause.** Only the files that a program had opened itself were compared.

**Fix.** Regular files that it was given to read are compared too.

**Tests.** `parked-frame-starts-afresh-if-its-redirected-input-has-changed`.

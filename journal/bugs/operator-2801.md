# operator-2801: a restarted node takes no work after scratch was cleaned twice

Found by an independent test of the mend of [operator-1101](operator-1101.md).

**Cause.** The link that passes a removed `tmp`'s number on is made only once, and a cleaner may remove that too.

**Fix.** A running node makes the link again whenever its look every 2 s finds none.

**Test.** `restarted-node-takes-work-after-the-scratch-was-aged-twice`.

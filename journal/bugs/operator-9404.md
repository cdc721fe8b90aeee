# operator-9404: after a restore, `vp resume --redo` rendered nothing

A frame had been redone since the backup. A new redo of it gave 0, and kept the old picture.

**Found by** an independent test of the operator's tools.

**Cause.** A redo changed the receipt's name by the count of redos, which the restore took back.

**Fix.** The name also has the view in which each redo was asked for. No view's number comes twice.

**Cost.** A new field in the stored plan. Redos of earlier releases keep their receipts.

**Test.** `redo-after-a-restore-renders-its-frame`.

# operator-3005: `vp resume` keeps the priority of a group that was taken out of `operator_groups`

A former operator's job is resumed with its old priority if his group was taken out of `operator_groups`.

**Found by** an independent test of the operator's tools.

**Cause.** `daemon/present_rights.cc:90` judges whether he was an operator by the present rules. That leaves half of guards-2303.

**Fix.** The stored plan says whether its user was an operator as any attempt began. Earlier releases' plans do not, and are judged as before.

**Test.** `resume-gives-back-no-priority-of-a-group-that-no-longer-operates`.

// The choice of the first coordinator: the one beside the store's leader names itself, in a view of its own.
//
// Nobody waits its turn here, as the first to be named in a new farm does not. Answers about the leader may
// come late, and coordinators learn of views late. Each naming may seat a new matcher, so they must not go on
// for ever, and the last must be right. `lease.pml` allows a view at any moment, so no naming harms a lease.
//
// check: leader_moves -DMOVES=3
// refute: belief_outlasts_view -DMOVES=1 -DBELIEF_OUTLASTS_VIEW
// refute: asks_only_once -DMOVES=1 -DASKS_ONLY_ONCE
// refute: no_swap -DMOVES=1 -DNO_SWAP

#define NOBODY 3

byte leader, moves;
byte named = NOBODY, namings;  // The store. Its view's number is `namings`.
byte known[3];                 // The view that each coordinator has,
byte named_in[3] = NOBODY;     // and whom that names.

active proctype store() {
  select(leader : 0 .. 2);
end:
  do
  :: d_step { moves < MOVES -> moves++; leader = (leader + 1) % 3 }
  :: d_step { moves < MOVES -> moves++; leader = (leader + 2) % 3 }
  od
}

#ifdef ASKS_ONLY_ONCE
#define may_ask (named_in[c] == NOBODY)
#else
#define may_ask (named_in[c] != c)
#endif
#ifdef NO_SWAP
#define may_commit true
#else
#define may_commit (known[c] == namings)
#endif

active [3] proctype coordinator() {
  byte c = _pid - 1;
  bool yes_is_coming, believes;
  store@end;
end:
  do
  :: d_step { may_ask && leader == c && !yes_is_coming && !believes -> yes_is_coming = true }
  :: d_step { yes_is_coming -> yes_is_coming = false; believes = true }
  :: d_step { may_ask && leader != c && believes -> believes = false }
  :: d_step {
       known[c] != namings -> known[c] = namings; named_in[c] = named;
#ifndef BELIEF_OUTLASTS_VIEW
       believes = false
#endif
     }
  :: d_step {
       believes && named_in[c] != c && may_commit -> named = c; namings++;
       assert(namings <= 1 + 2 * moves)  // A move brings the new leader's, and one by a late answer.
     }
  od
}

active proctype at_rest() {
  timeout -> assert(named == leader)
}

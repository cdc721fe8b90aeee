// A stream's home counts a node exactly while it holds an end, although the home moves away and comes back.
//
// One node takes and drops the end, and another keeps it open meanwhile. The home moves between two more. Each link keeps its
// order, but is independent of the others. Nothing dies: stream.pml searches that.
//
// check: returns
// refute: holds_unnumbered -DHOLDS_UNNUMBERED
// refute: late_hold_stays -DLATE_HOLD_STAYS

mtype = { HOLD, RELEASE, HELD, REDIRECT, REHOMED };
chan up[2] = [12] of { mtype, byte };          // With the number of a holding.
chan down[2] = [12] of { mtype, byte, byte };  // With that, and the home's moves.

byte moves, last_hold;  // The home, which is node `moves % 2`.
bool is_counted;
byte number, address;   // The holder.
bool holds, is_confirmed;

hidden byte kind, n, m;

inline serve(x) {
  up[x]?kind, n;
  if
  :: kind == HOLD && moves % 2 != x -> down[x]!REDIRECT, n, moves
  :: kind == HOLD && moves % 2 == x ->
    is_counted = true; last_hold = (n > last_hold -> n : last_hold);
#ifndef LATE_HOLD_STAYS
    if :: moves >= 2 -> down[x]!REHOMED, 0, moves :: else fi;
#endif
    down[x]!HELD, n, 0
#ifdef HOLDS_UNNUMBERED
  :: kind == RELEASE && moves % 2 == x -> is_counted = false
#else
  :: kind == RELEASE && moves % 2 == x && n >= last_hold -> is_counted = false; last_hold = 0
#endif
  :: else
  fi;
  assert(is_counted || !is_confirmed)
}

inline hear(x) {
  down[x]?kind, n, m;
  address = (holds && m > address -> m : address);
  if
  :: kind == HELD && holds && n == number -> is_confirmed = true; assert(is_counted)
  :: kind == REDIRECT && holds -> up[address % 2]!HOLD, n
  :: kind == REHOMED && !holds -> up[m % 2]!RELEASE, number
  :: else
  fi
}

init {
  do
  :: d_step { !holds && number < 3 -> holds = true; number++; address = moves; up[address % 2]!HOLD, number }
  :: d_step { !holds && number < 3 && moves -> holds = true; number++; address = moves - 1; up[address % 2]!HOLD, number }
  :: d_step { holds -> holds = false; is_confirmed = false; up[address % 2]!RELEASE, number; address = 0 }
  :: d_step { moves < 2 -> if :: is_counted -> down[moves % 2]!REHOMED, 0, moves + 1 :: else fi; moves++ }
  :: d_step { nempty(up[0]) -> serve(0) }
  :: d_step { nempty(up[1]) -> serve(1) }
  :: d_step { nempty(down[0]) -> hear(0) }
  :: d_step { nempty(down[1]) -> hear(1) }
  :: timeout -> break
  od;
  assert(!is_counted)
}

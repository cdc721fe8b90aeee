// An exit (src/vproc/relatives) reaches wait exactly once, and truly, while parent and child both move.
//
// The child moves and then exits, the parent moves with its child table, and any node may crash at any step.
// Of a move only the announcement and the commit are here: migration.pml has the rest. A report that bounces
// is sent again to wherever the tracker would say that the parent is, which may be out of date on arrival.
//
// check: double_move -DCHILD_MOVES=1 -DPARENT_MOVES=2 -DCRASHES=1
// check: two_crashes -DCHILD_MOVES=2 -DPARENT_MOVES=1 -DCRASHES=2
// refute: released_on_sending -DRELEASED_ON_SENDING
// refute: not_resent -DNOT_RESENT
// refute: table_not_checked -DTABLE_NOT_CHECKED
// refute: status_is_not_presence -DSTATUS_IS_NOT_PRESENCE
// refute: stale_report -DSTALE_REPORT -DCHILD_MOVES=2 -DPARENT_MOVES=1 -DCRASHES=1
// refute: zombie_overwritten -DZOMBIE_OVERWRITTEN

#ifndef CRASHES
#define CHILD_MOVES 1
#define PARENT_MOVES 2
#define CRASHES 1
#endif
#define MORTAL(n) true
#define DEPTH 8
#define VERSIONS (2 * CHILD_MOVES + 2)

mtype = { CommitChild, CommitParent, Report, Answer, NotHere, AskFate, Fate };
#include "post.pml"

// The child, and its reports by version. There is one child, so there is one sequence of them.
byte child_on = 1, child_moves, version;
byte destination = NONE;  // Of the move that it has announced.
bool announced;           // The parent has recorded that.
byte exit_version;        // Not 0 once it has exited.
byte report_at[VERSIONS], report_to[VERSIONS];
byte asked[VERSIONS];     // One more than the node that has the unanswered report, or 0.

// The parent and its entry for the child. The entry changes only where the parent is, so it needs no copying.
mtype = { alive, exited, lost, reaped };
byte parent_on = 0, parent_bound_for = 0, parent_giver = NONE, parent_moves;
mtype entry = alive;
byte at = 1, moving_to = NONE, known;
byte waits;

byte child_owner = 1, child_giver = NONE;

#define PARENT_IS_GONE (CRASHED(parent_bound_for) || (parent_giver != NONE && CRASHED(parent_giver) && \
                        len(wire[parent_giver * N + parent_bound_for]) == 0))
#define HOLDS_STATUS (exit_version != 0 && report_at[exit_version] == me && asked[exit_version] != 0)

inline answered(v) {
  asked[v] = 0;
  announced = announced || (v == version && destination != NONE)
}

inline send_report(v, node) {
  asked[v] = node + 1;
  post(node, Report, v, 0)
}

inline locate(v) {
  if
  :: SEES_UP(parent_bound_for) && !(parent_giver != NONE && PARENT_IS_GONE) -> send_report(v, parent_bound_for)
  :: parent_giver != NONE && SEES_UP(parent_giver) && SEES_UP(parent_bound_for) -> send_report(v, parent_giver)
  :: else -> answered(v)  // No such process: the child is init's.
  fi
}

inline report(to) {
  version++;
  report_at[version] = me; report_to[version] = to;
  if
  :: SEES_UP(0) -> send_report(version, 0)  // The hint that it was born with.
  :: true -> locate(version)
  fi
}

inline check_alive() {
  if
  :: entry != alive || (SEES_UP(at) && (moving_to == NONE || SEES_UP(moving_to))) -> skip
  :: else ->
    if
    :: SEES_UP(at) -> post(at, AskFate, known, 0)
    :: SEES_UP(moving_to) -> post(moving_to, AskFate, known, 0)
    :: else -> entry = lost
    fi
  fi
}

inline on_view() {
#ifndef NOT_RESENT
  for (i : 1 .. VERSIONS - 1) {
    if
    :: asked[i] != 0 && report_at[i] == me && !SEES_UP(asked[i] - 1) -> locate(i)
    :: else -> skip
    fi
  }
#endif
  if
  :: child_on == me && destination != NONE && !SEES_UP(destination) ->
    destination = NONE; announced = false;
    report(NONE)
  :: else -> skip
  fi;
  if
  :: parent_on == me -> check_alive()
  :: else -> skip
  fi
}

#if defined(STALE_REPORT)
#define IS_FRESH(v) (entry == alive)
#elif defined(ZOMBIE_OVERWRITTEN)
#define IS_FRESH(v) ((v) >= known)
#else
#define IS_FRESH(v) (entry == alive && (v) > known)
#endif
#ifdef STATUS_IS_NOT_PRESENCE
#define CHILD_IS_HERE (child_on == me)
#else
#define CHILD_IS_HERE (child_on == me || HOLDS_STATUS)
#endif

inline on_message() {
  if
  :: kind == CommitChild -> child_on = me; child_giver = NONE; report(NONE)
  :: kind == CommitParent ->
    parent_on = me; parent_giver = NONE;
#ifndef TABLE_NOT_CHECKED
    check_alive()
#endif
  :: kind == Report && parent_on != me -> post(from, NotHere, x, 0)
  :: kind == Report && parent_on == me ->
    if
    :: IS_FRESH(x) ->
      known = x; at = from; moving_to = report_to[x];
      entry = (x == exit_version -> exited : entry);
      check_alive()
    :: else -> skip
    fi;
    post(from, Answer, x, 0)
  :: kind == Answer -> answered(x)
#ifdef RELEASED_ON_SENDING
  :: kind == NotHere && x == exit_version -> asked[x] = 0
#endif
  :: kind == NotHere -> locate(x)
  :: kind == AskFate -> post(from, Fate, x, CHILD_IS_HERE)
  :: kind == Fate && parent_on == me && entry == alive && x == known && moving_to != NONE ->
    if
    :: y -> at = from; moving_to = NONE
    :: else -> entry = lost
    fi
  :: else -> skip
  fi
}

inline announce(node) { child_moves++; destination = node; report(node) }

inline commit_child() {
  child_on = NONE; child_owner = destination; child_giver = me;
  post(destination, CommitChild, 0, 0);
  destination = NONE; announced = false
}

inline exit() {
  child_on = NONE; destination = NONE; announced = false;
  exit_version = version + 1;
  report(NONE)
}

inline move_parent(node) {
  parent_moves++;
  parent_on = NONE; parent_bound_for = node; parent_giver = me;
  post(node, CommitParent, 0, 0)
}

inline wait() {
  assert(entry == exited || CRASHED(child_owner) || (child_giver != NONE && CRASHED(child_giver)));
  assert(child_on == NONE || CRASHED(child_on));
  waits++;
  assert(waits == 1);
  entry = reaped
}

#define CHILD_MAY_MOVE(n) (child_on == me && destination == NONE && child_moves < CHILD_MOVES && (n) != me && SEES_UP(n))
#define PARENT_MAY_MOVE(n) (parent_on == me && parent_moves < PARENT_MOVES && (n) != me && SEES_UP(n))

proctype Node(byte me) {
  SCRATCH;
end:
  do
  NODE_STEPS
  MAY_CRASH
  STEP(CHILD_MAY_MOVE(0), announce(0))
  STEP(CHILD_MAY_MOVE(1), announce(1))
  STEP(CHILD_MAY_MOVE(2), announce(2))
  STEP(child_on == me && announced, commit_child())
  STEP(child_on == me, exit())
  STEP(PARENT_MAY_MOVE(0), move_parent(0))
  STEP(PARENT_MAY_MOVE(1), move_parent(1))
  STEP(PARENT_MAY_MOVE(2), move_parent(2))
  STEP(parent_on == me && (entry == exited || entry == lost), wait())
  od
}

#define LIVES(on) (on != NONE && !CRASHED(on))

init {
  atomic { run Node(0); run Node(1); run Node(2) }
end:
  if
  :: atomic { QUIET && LIVES(parent_on) && !LIVES(child_on) && entry == alive -> assert(false) }  // Never told.
  :: atomic { QUIET && exit_version != 0 && asked[exit_version] != 0 && !CRASHED(report_at[exit_version]) ->
              assert(false) }  // A status is held for ever.
  fi
}

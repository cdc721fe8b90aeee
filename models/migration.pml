// A move (src/vproc/moves) leaves a process in one place, and its parent is told the truth about its fate.
//
// A child moves again and again among three nodes. Its parent stays on node 0; either other node, or both,
// may crash at any step. A destination may refuse, and a source may give up at any time before the commit.
//
// check: crashes -DMOVES=3
// refute: run_without_commit -DRUN_WITHOUT_COMMIT
// refute: undo_after_commit -DUNDO_AFTER_COMMIT
// refute: parent_not_told -DPARENT_NOT_TOLD
// refute: fate_not_asked -DFATE_NOT_ASKED
// refute: stale_fate -DSTALE_FATE
// refute: image_kept -DIMAGE_KEPT

#ifndef MOVES
#define MOVES 2
#endif
#define CRASHES 2
#define MORTAL(n) ((n) != 0)
#define PARENT 0
#define DEPTH (4 * MOVES)

mtype = { Propose, Image, Verdict, Abort, Commit, Landed, Report, Answer, AskFate, Fate };
#include "post.pml"

mtype = { asking, preparing };
bool resident[N];
byte version[N];  // Of the last report made by the copy here.

// The source's side: Moves, and then Departures.
mtype stage[N];
byte attempt[N], to[N], consents_left[N], intent[N];
byte departed[N];  // A bit for each destination that has not said "landed".
// The destination's side: the attempt of the image from each source.
byte arriving[N * N];

// The parent's entry for the child.
byte at = 1, moving_to = NONE, known;
bool reported_lost;

byte attempts;
byte owner = 1, giver = NONE;  // For the checks: whose the child is, and who has yet to deliver it there.

inline report(destination) {
  version[me]++;
  post(PARENT, Report, version[me], destination)
}

inline begin(destination) {
  attempts++;
  stage[me] = asking; attempt[me] = attempts; to[me] = destination;
#ifdef PARENT_NOT_TOLD
  post(destination, Propose, attempts, 0);
  consents_left[me] = 1
#else
  if
  :: post(destination, Propose, attempts, 0); consents_left[me] = 2
  :: consents_left[me] = 1  // The destination has just granted it room.
  fi;
  report(destination);
  intent[me] = version[me]
#endif
}

inline forget_move() { stage[me] = 0; attempt[me] = 0; to[me] = 0; consents_left[me] = 0; intent[me] = 0 }

inline abandon() {
#ifndef IMAGE_KEPT
  if
  :: stage[me] == preparing -> post(to[me], Abort, attempt[me], 0)
  :: else -> skip
  fi;
#endif
  forget_move();
  report(NONE)
}

inline consent() {
  consents_left[me]--;
  if
  :: consents_left[me] == 0 -> stage[me] = preparing; post(to[me], Image, attempt[me], 0)
  :: else -> skip
  fi
}

inline commit() {
  resident[me] = false;
  departed[me] = departed[me] | BIT(to[me]);
  owner = to[me]; giver = me;
  post(to[me], Commit, attempt[me], version[me]);
  version[me] = 0;
  forget_move()
}

inline check_alive() {
  if
  :: reported_lost || (SEES_UP(at) && (moving_to == NONE || SEES_UP(moving_to))) -> skip
  :: else ->
    if
#ifndef FATE_NOT_ASKED
    :: SEES_UP(at) -> post(at, AskFate, known, 0)
    :: SEES_UP(moving_to) -> post(moving_to, AskFate, known, 0)
#endif
    :: else -> reported_lost = true
    fi
  fi
}

inline on_view() {
  for (i : 0 .. N - 1) {
    if
    :: !SEES_UP(i) ->
#ifdef RUN_WITHOUT_COMMIT
      resident[me] = resident[me] || arriving[i * N + me] != 0;
#endif
#ifdef UNDO_AFTER_COMMIT
      resident[me] = resident[me] || (departed[me] & BIT(i)) != 0;
#endif
      arriving[i * N + me] = 0;
      departed[me] = departed[me] & ~BIT(i)
    :: else -> skip
    fi
  }
  if
  :: stage[me] != 0 && !SEES_UP(to[me]) -> abandon()
  :: else -> skip
  fi;
  if
  :: me == PARENT -> check_alive()
  :: else -> skip
  fi
}

#ifdef STALE_FATE
#define IS_CURRENT(v) true
#else
#define IS_CURRENT(v) ((v) == known)
#endif

inline on_message() {
  if
  :: kind == Propose -> post(from, Verdict, x, true)
  :: kind == Image -> arriving[from * N + me] = x; post(from, Verdict, x, true)
  :: kind == Propose || kind == Image -> post(from, Verdict, x, false)
  :: kind == Verdict && x == attempt[me] ->
    if
    :: !y -> abandon()
    :: y && stage[me] == asking -> consent()
    :: y && stage[me] == preparing -> commit()
    fi
  :: kind == Answer && x == intent[me] -> consent()
  :: kind == Abort -> arriving[from * N + me] = 0
  :: kind == Commit ->
    assert(arriving[from * N + me] == x);
    arriving[from * N + me] = 0;
    resident[me] = true; version[me] = y; giver = NONE;
    report(NONE);
    post(from, Landed, 0, 0)
  :: kind == Landed -> departed[me] = departed[me] & ~BIT(from)
  :: kind == Report ->
    if
    :: x > known -> known = x; at = from; moving_to = y; check_alive()
    :: else -> skip
    fi;
    if
    :: y != NONE -> post(from, Answer, x, 0)  // Nothing waits for the other answers.
    :: else -> skip
    fi
  :: kind == AskFate -> post(from, Fate, x, resident[me])
  :: kind == Fate && IS_CURRENT(x) && moving_to != NONE ->
    if
    :: y -> at = from; moving_to = NONE
    :: else -> reported_lost = true
    fi
  :: else -> skip
  fi
}

#define MAY_MOVE(n) (resident[me] && stage[me] == 0 && attempts < MOVES && (n) != me && SEES_UP(n))

proctype Node(byte me) {
  SCRATCH;
end:
  do
  NODE_STEPS
  MAY_CRASH
  STEP(MAY_MOVE(0), begin(0))
  STEP(MAY_MOVE(1), begin(1))
  STEP(MAY_MOVE(2), begin(2))
  STEP(stage[me] != 0, abandon())
  od
}

#define RUNS(n) (resident[n] && !CRASHED(n))
#define COPIES (RUNS(0) + RUNS(1) + RUNS(2))
#define HAD_CAUSE (CRASHED(owner) || (giver != NONE && CRASHED(giver)))
#define TIDY(n) (CRASHED(n) || (stage[n] == 0 && departed[n] == 0 && \
                                arriving[n] + arriving[N + n] + arriving[2 * N + n] == 0))

init {
  atomic { resident[1] = true; run Node(0); run Node(1); run Node(2) }
end:
  if
  :: atomic { COPIES > 1 -> assert(false) }                                // In two places.
  :: atomic { reported_lost && (COPIES > 0 || !HAD_CAUSE) -> assert(false) }  // Wrongly reported dead.
  :: atomic { QUIET && COPIES == 0 && !reported_lost -> assert(false) }    // Nowhere, and not reported.
  :: atomic { QUIET && !(TIDY(0) && TIDY(1) && TIDY(2)) -> assert(false) }
  fi
}

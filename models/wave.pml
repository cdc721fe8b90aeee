// A signal to a job or a group (src/vproc/waves) reaches each member exactly once, and before any of its effects.
//
// One member starts on HOME, moves, and may fork a second. Node 0 is the group's origin, with node 1 as its
// surrogate, and SENDER sends the signal. Nodes join and leave the node set, and any one may crash at any step.
// No view settles: answers are kept across views, and each node answers a muster as it installs one. settle.pml has more deaths.
//
// The wave goes ahead of a job's messages only where it is known to bear on that job. A group's wave names no job, so a node
// learns that from a stake of its own, or from a preface. A member's trap may signal a stranger, whose job then sends
// up to HOPS messages of its own before it signals a member in turn. After a crash, only a node whose teller has died asks anything.
//
// check: moves -DMOVES=3 -DFORKS=0 -DCRASHES=0
// check: from_the_origin -DSENDER=0 -DHOME=0 -DMOVES=2 -DFORKS=0 -DCRASHES=1
// check: whole_job -DMOVES=2 -DFORKS=0 -DCRASHES=1 -DIS_FOR_JOB=true
// check: fork -DMOVES=2 -DFORKS=1 -DCRASHES=0
// check: crash -DMOVES=2 -DFORKS=0 -DCRASHES=1
// check: fork_and_crash -DMOVES=1 -DFORKS=1 -DCRASHES=1
// check: through_another_job -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2
// refute: jobs_kept_apart -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2 -DJOBS_KEPT_APART
// refute: crossing_not_passed_on -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2 -DCROSSING_NOT_PASSED_ON
// refute: crossing_not_retold -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2 -DCROSSING_NOT_RETOLD
// refute: job_not_passed_on -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2 -DJOB_NOT_PASSED_ON
// refute: new_stake_ignored -DMOVES=2 -DFORKS=1 -DCRASHES=0 -DNEW_STAKE_IGNORED
// refute: tracker_has_no_teller -DMOVES=1 -DFORKS=0 -DCRASHES=1 -DTRACKER_HAS_NO_TELLER
// refute: confirmation_unprefaced -DCONFIRMATION_UNPREFACED
// refute: late_subscriber_ignored -DLATE_SUBSCRIBER_IGNORED
// refute: marks_stay_behind -DMARKS_STAY_BEHIND
// refute: arrivals_missed -DARRIVALS_MISSED
// refute: answer_before_landing -DANSWER_BEFORE_LANDING
// refute: landed_before_confirmed -DLANDED_BEFORE_CONFIRMED
// refute: moves_on_unconfirmed -DSENDER=0 -DHOME=0 -DMOVES_ON_UNCONFIRMED
// refute: tracker_keeps_quiet -DTRACKER_KEEPS_QUIET
// refute: effect_unprefaced -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DEFFECT_UNPREFACED
// refute: not_adopted -DMOVES=1 -DFORKS=1 -DCRASHES=1 -DNOT_ADOPTED
// refute: unsettled_answer -DMOVES=1 -DFORKS=0 -DCRASHES=1 -DUNSETTLED_ANSWER
// refute: dead_holder_ignored -DSENDER=0 -DHOME=2 -DMOVES=2 -DFORKS=0 -DCRASHES=1 -DDEAD_HOLDER_IGNORED
// long check: leaving_and_crash -DMOVES=2 -DFORKS=0 -DCRASHES=1 -DLEAVES_EARLY

#ifndef MOVES
#define MOVES 2
#define FORKS 0
#define CRASHES 0
#endif
#ifndef SENDER
#define SENDER 1
#define HOME 2
#endif
#ifndef HOPS
#define HOPS 0
#endif
#ifndef IS_FOR_JOB
#define IS_FOR_JOB false
#endif
#ifndef LEAVES_EARLY
#define LEAVES_EARLY (CRASHES == 0)  // An idle node need not wait for the wave's end, which makes many more states.
#endif
#define MORTAL(n) true
#define DEPTH 8
#define MEMBERS (1 + FORKS)

mtype = { Wave, Subscribe, Retire, Adopt, AskNodes, NodeSet, Visit, Visited, Claim, Confirmed, Drop, Commit, Landed,
          Mustered, Effect, ToStranger, AmongStrangers };
#include "post.pml"

byte on[MEMBERS] = NONE;  // NONE before its birth, and between nodes.
bool had[MEMBERS];
byte moves, forks, hops;
byte stranger = NONE;      // Where another job is acting on the signal.
bool begun, succeeded, effect_sent;

// Each node's Presence, Departures and ActiveWaves.
bool present[N], confirmed[N], marked[N], is_active[N], retired[N];
byte bears_on[N];              // OURS and THEIRS, as bits.
byte told[N * 3];              // By node and fact: the peers that have had it, as bits.
byte subscribers[N];           // Bits.
byte teller[N] = NONE;
byte departures[N * N];        // By source and destination: how many have not landed,
byte owed[N * N];              // and how many the destination has yet to acknowledge.
bool visited_by[N * N];        // By node and asker: a Visit that waits for departures.
// Each node's Sweep, and the tracker's state.
bool sweeping[N], asking[N], in_doubt[N];  // A sender in doubt asks again, and that question awaits the muster.
byte pending[N], targets[N], tenure[N], holders, askers, doubters, mustered;
bool ghost;

#define ACTIVE 0  // The facts: that the wave is active, and that it bears on our job, or on the strangers'.
#define OURS 1
#define THEIRS 2
#define BEARS(job) ((bears_on[me] & BIT(job)) != 0)
#define TRACKER (SEES_UP(0) -> 0 : 1)
#define DEAD (!SEES_UP(0) * BIT(0) | !SEES_UP(1) * BIT(1) | !SEES_UP(2) * BIT(2))
#define MUSTERED ((mustered | DEAD) == 7)
#define IN_FLIGHT (departures[me * N] + departures[me * N + 1] + departures[me * N + 2] > 0)
#define HOSTS (on[0] == me || on[MEMBERS - 1] == me)

inline note_told(peer, fact) {
  told[me * 3] = told[me * 3] | BIT(peer);
  told[me * 3 + (fact)] = told[me * 3 + (fact)] | BIT(peer)
}

#ifdef CROSSING_NOT_RETOLD
#define HAS_HAD(peer, fact) ((told[me * 3] & BIT(peer)) != 0)
#else
#define HAS_HAD(peer, fact) ((told[me * 3 + (fact)] & BIT(peer)) != 0)
#endif
inline tell(to, fact) {
  if
  :: is_active[me] && to != me && !HAS_HAD(to, fact) -> note_told(to, fact); post(to, Wave, fact, 0)
  :: else -> skip
  fi
}

inline introduce(to) {
  if
  :: BEARS(OURS) -> tell(to, OURS)
  :: else -> tell(to, ACTIVE)
  fi
}

// A message about the wave itself, or a tracker's confirmation.
inline send(to, kind, a, b) { introduce(to); post(to, kind, a, b) }

// A message that may reveal the doings of that job. One that reveals nobody's is a bare `post`.
inline send_for(job, to, kind, a, b) {
  if
  :: BEARS(job) -> tell(to, job)
  :: !BEARS(job) && me == SENDER -> tell(to, ACTIVE)
  :: else -> skip
  fi;
  post(to, kind, a, b)
}

inline bear_on(job) { bears_on[me] = bears_on[me] | (is_active[me] && job != ACTIVE -> BIT(job) : 0) }

inline deliver(member) { assert(!had[member]); had[member] = true }

inline activate(by) {
  if
  :: !is_active[me] && !retired[me] ->
    is_active[me] = true;
    teller[me] = by;
    bear_on((present[me] || IS_FOR_JOB -> OURS : ACTIVE));
    for (i : 0 .. MEMBERS - 1) {
      if
      :: on[i] == me && !marked[me] -> deliver(i)
      :: else -> skip
      fi
    }
    marked[me] = present[me]
  :: else -> skip
  fi
}

inline learn(fact) {
  if
  :: !is_active[me] && !retired[me] -> activate(from); post(from, Subscribe, 0, 0)
  :: else -> skip
  fi;
  if
#ifdef CROSSING_NOT_PASSED_ON
  :: fact == THEIRS -> skip
#endif
#ifdef JOB_NOT_PASSED_ON
  :: fact == OURS -> skip
#endif
  :: is_active[me] -> bear_on(fact); note_told(from, fact)
  :: else -> skip
  fi
}

inline retire(by) {
  for (i : 0 .. N - 1) {
    if
    :: i != by && i != me && (subscribers[me] & BIT(i)) != 0 -> post(i, Retire, 0, 0)
    :: else -> skip
    fi
  }
  is_active[me] = false; retired[me] = true; bears_on[me] = 0; subscribers[me] = 0; teller[me] = NONE;
  for (i : 0 .. 2) { told[me * 3 + i] = 0 }
}

inline sweep() { sweeping[me] = true; asking[me] = true; send(TRACKER, AskNodes, in_doubt[me], 0) }

inline finish() {
  sweeping[me] = false; targets[me] = 0; tenure[me] = 0;
  succeeded = true;
  retire(NONE);
  post(TRACKER, Retire, 0, 0)
}

inline end_pass() {
  if
  :: pending[me] == 0 && in_doubt[me] -> sweep()
  :: pending[me] == 0 && !in_doubt[me] -> finish()
  :: else -> skip
  fi
}

inline acknowledge_landings() {
  for (i : 0 .. N - 1) {
    do
    :: owed[i * N + me] > 0 -> owed[i * N + me]--; send_for(OURS, i, Landed, 0, 0)
    :: else -> break
    od
  }
}

inline claim() { present[me] = true; confirmed[me] = false; post(TRACKER, Claim, 0, 0) }

inline on_view() {
  for (i : 0 .. N - 1) { departures[me * N + i] = (SEES_UP(i) -> departures[me * N + i] : 0) }
  if
  :: me == TRACKER -> askers = 0; doubters = 0; ghost = me == 0 && (holders & DEAD) != 0; holders = (me == 0 -> holders & ~DEAD : 0)
  :: else -> skip
  fi;
  if
  :: present[me] && CRASHED(0) -> claim()
  :: else -> skip
  fi;
  post(TRACKER, Mustered, 0, 0);
#ifndef NOT_ADOPTED
  if
  :: teller[me] != NONE && !SEES_UP(teller[me]) ->
    if
    :: SEES_UP(SENDER) -> teller[me] = SENDER; send(SENDER, Subscribe, 0, 0)
    :: else -> teller[me] = TRACKER; send(TRACKER, Adopt, 0, 0)
    fi
  :: else -> skip
  fi;
#endif
  if
  :: asking[me] -> sweep()
  :: sweeping[me] && !asking[me] -> pending[me] = pending[me] & ~DEAD; in_doubt[me] = true; end_pass()
  :: else -> skip
  fi
}

inline arrive(member, had_it) {
  on[member] = me;
  if
  :: !present[me] ->
#ifndef NEW_STAKE_IGNORED
    bear_on(OURS);
#endif
    marked[me] = is_active[me]; claim()
  :: else -> skip
  fi;
#ifndef ARRIVALS_MISSED
  if
  :: is_active[me] && !had_it -> deliver(member)
  :: else -> skip
  fi;
#endif
  marked[me] = marked[me] || had_it;
  owed[from * N + me]++;
  if
#ifdef LANDED_BEFORE_CONFIRMED
  :: true -> acknowledge_landings()
#endif
  :: confirmed[me] -> acknowledge_landings()
  :: else -> skip
  fi
}

inline on_message() {
  if
  :: kind == Wave -> learn(x)
  :: kind == Subscribe && !retired[me] -> subscribers[me] = subscribers[me] | BIT(from)
#ifndef LATE_SUBSCRIBER_IGNORED
  :: kind == Subscribe && retired[me] -> post(from, Retire, 0, 0)
#endif
  :: kind == Retire -> retire(from)
  :: kind == Adopt && retired[me] -> post(from, Retire, 0, 0)
  :: kind == Adopt && !retired[me] ->
    subscribers[me] = subscribers[me] | BIT(from);
    if
    :: !sweeping[me] -> sweep()
    :: else -> skip
    fi
  :: kind == AskNodes && sent_in == view[me] -> askers = askers | BIT(from); doubters = doubters | x * BIT(from)
  :: kind == Mustered -> mustered = mustered | BIT(from)
  :: kind == NodeSet && sent_in == view[me] ->
    activate(NONE);
    targets[me] = (tenure[me] == from -> targets[me] : 0);
    x = x & ~targets[me];
    asking[me] = false; in_doubt[me] = y; tenure[me] = from; pending[me] = x; targets[me] = targets[me] | x;
    for (i : 0 .. N - 1) {
      if
      :: (x & BIT(i)) != 0 -> send(i, Visit, 0, 0)
      :: else -> skip
      fi
    }
    end_pass()
  :: kind == Visit -> visited_by[me * N + from] = true
  :: kind == Visited -> pending[me] = pending[me] & ~BIT(from); end_pass()
  :: kind == Claim ->
    holders = holders | BIT(from);
#ifdef CONFIRMATION_UNPREFACED
    post(from, Confirmed, 0, 0)
#else
    send(from, Confirmed, 0, 0)
#endif
  :: kind == Confirmed && from == TRACKER -> confirmed[me] = true; acknowledge_landings()
  :: kind == Drop -> holders = holders & ~BIT(from)
  :: kind == Commit -> arrive(x, y)
  :: kind == Landed && departures[me * N + from] > 0 -> departures[me * N + from]--
  :: kind == Effect -> assert((on[0] != me || had[0]) && (on[MEMBERS - 1] != me || had[MEMBERS - 1]))
  :: kind == ToStranger ->
#ifndef JOBS_KEPT_APART
    bear_on((BEARS(OURS) -> THEIRS : ACTIVE));
#endif
    stranger = me
  :: kind == AmongStrangers -> stranger = me
  :: else -> skip
  fi
}

#ifdef DEAD_HOLDER_IGNORED
#define HAS_GHOST false
#else
#define HAS_GHOST (ghost && !MUSTERED)
#endif
inline answer_asker(asker) {
  askers = askers & ~BIT(asker);
#ifdef TRACKER_HAS_NO_TELLER
  activate(NONE);
#elif !defined(TRACKER_KEEPS_QUIET)
  activate(asker);
#endif
  doubters = doubters & ~BIT(asker);
  send(asker, NodeSet, holders, HAS_GHOST)
}

inline answer_visit(asker) { visited_by[me * N + asker] = false; send(asker, Visited, 0, 0) }

inline move(member, to) {
  moves++;
  on[member] = NONE;
  departures[me * N + to]++;
#ifdef MARKS_STAY_BEHIND
  send_for(OURS, to, Commit, member, false)
#else
  send_for(OURS, to, Commit, member, marked[me])
#endif
}

inline leave() { present[me] = false; confirmed[me] = false; marked[me] = false; post(TRACKER, Drop, 0, 0) }

inline cause_effect(to) {
  effect_sent = true;
#ifdef EFFECT_UNPREFACED
  post(to, Effect, 0, 0)
#else
  send_for(OURS, to, Effect, 0, 0)
#endif
}

#ifdef UNSETTLED_ANSWER
#define MAY_ANSWER(n) (me == TRACKER && (askers & BIT(n)) != 0)
#else
#define MAY_ANSWER(n) (me == TRACKER && (askers & BIT(n)) != 0 && (me == 0 || MUSTERED) && !(HAS_GHOST && (doubters & BIT(n)) != 0))
#endif
#ifdef ANSWER_BEFORE_LANDING
#define MAY_ECHO(n) visited_by[me * N + (n)]
#else
#define MAY_ECHO(n) (visited_by[me * N + (n)] && !IN_FLIGHT)
#endif
#ifdef MOVES_ON_UNCONFIRMED
#define MAY_MOVE(m, n) (on[m] == me && moves < MOVES && (n) != me && SEES_UP(n))
#else
#define MAY_MOVE(m, n) (on[m] == me && moves < MOVES && (n) != me && SEES_UP(n) && confirmed[me])
#endif
#define MAY_ACT (FORKS > 0 && CRASHES == 0 && !effect_sent && on[0] == me && had[0])
#define MAY_AFFECT(n) (HOPS == 0 && MAY_ACT && on[MEMBERS - 1] == (n) && (n) != me)
#define FOR_EACH_PEER(n) \
  STEP(MAY_ANSWER(n), answer_asker(n)) \
  STEP(MAY_ECHO(n), answer_visit(n)) \
  STEP(MAY_MOVE(0, n), move(0, n)) \
  STEP(FORKS > 0 && MAY_MOVE(MEMBERS - 1, n), move(MEMBERS - 1, n)) \
  STEP(MAY_AFFECT(n), cause_effect(n)) \
  STEP(HOPS > 0 && MAY_ACT, effect_sent = true; send_for(OURS, n, ToStranger, 0, 0)) \
  STEP(stranger == me && (n) != me && hops < HOPS, stranger = NONE; hops++; send_for(THEIRS, n, AmongStrangers, 0, 0)) \
  STEP(stranger == me && hops > 0 && on[MEMBERS - 1] == (n), stranger = NONE; send_for(THEIRS, n, Effect, 0, 0))

proctype Node(byte me) {
  SCRATCH;
end:
  do
  NODE_STEPS
  MAY_CRASH
  FOR_EACH_PEER(0)
  FOR_EACH_PEER(1)
  FOR_EACH_PEER(2)
  STEP(me == SENDER && !begun, begun = true; sweep())
  STEP(sweeping[me] && !is_active[me] && !retired[me], activate(NONE))  // A flood: the tracker is slow to answer.
  STEP(on[0] == me && forks < FORKS, forks++; on[MEMBERS - 1] = me; had[MEMBERS - 1] = had[0])
  STEP(present[me] && confirmed[me] && !HOSTS && !IN_FLIGHT && (LEAVES_EARLY || !is_active[me]), leave())
  od
}

#define LIVES(m) (on[m] != NONE && !CRASHED(on[m]))
#define LACKS(m) (LIVES(m) && !had[m])
#define WAITS(n) (!CRASHED(n) && (visited_by[n * N] || visited_by[n * N + 1] || visited_by[n * N + 2]))
#define AT_REST (QUIET && askers == 0 && !WAITS(0) && !WAITS(1) && !WAITS(2))
#define BUSY(n) (!CRASHED(n) && (is_active[n] || sweeping[n]))

init {
  atomic {
    on[0] = HOME; present[HOME] = true; confirmed[HOME] = true; holders = BIT(HOME);
    run Node(0); run Node(1); run Node(2)
  }
end:
  if
  :: atomic { succeeded && (LACKS(0) || LACKS(MEMBERS - 1)) -> assert(false) }  // Missed.
  :: atomic { AT_REST && (BUSY(0) || BUSY(1) || BUSY(2)) -> assert(false) }     // Never finished or retired.
  fi
}

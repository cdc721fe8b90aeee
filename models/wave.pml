// A signal to a job or a group (src/vproc/waves) reaches each member exactly once, and before any of its effects.
//
// One member starts on HOME, moves, and may fork a second. Node 0 is the group's origin, with node 1 as its
// surrogate, and SENDER sends the signal. Nodes join and leave the node set, and any one may crash at any step.
// No view settles: answers are kept across views, and each node answers a muster as it installs one. settle.pml has more deaths.
//
// Claims, and the traffic of other jobs, do not carry the wave. But a member's trap may signal a stranger, whose job then
// sends up to HOPS messages of its own before it signals a member in turn. A group's wave is a job's that crosses from the start.
//
// check: moves -DMOVES=3 -DFORKS=0 -DCRASHES=0
// check: from_the_origin -DSENDER=0 -DHOME=0 -DMOVES=2 -DFORKS=0 -DCRASHES=1
// check: fork -DMOVES=2 -DFORKS=1 -DCRASHES=0
// check: crash -DMOVES=2 -DFORKS=0 -DCRASHES=1
// check: fork_and_crash -DMOVES=1 -DFORKS=1 -DCRASHES=1
// check: through_another_job -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2
// refute: jobs_kept_apart -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2 -DJOBS_KEPT_APART
// refute: crossing_not_passed_on -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2 -DCROSSING_NOT_PASSED_ON
// refute: crossing_not_retold -DMOVES=1 -DFORKS=1 -DCRASHES=0 -DHOPS=2 -DCROSSING_NOT_RETOLD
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
bool present[N], confirmed[N], marked[N], is_active[N], crosses[N], retired[N];
byte told[N], subscribers[N];  // Bits.
byte departures[N * N];        // By source and destination: how many have not landed,
byte owed[N * N];              // and how many the destination has yet to acknowledge.
bool visited_by[N * N];        // By node and asker: a Visit that waits for departures.
// Each node's Sweep, and the tracker's state.
bool sweeping[N], asking[N], in_doubt[N];  // A sender in doubt asks again, and that question awaits the muster.
byte pending[N], targets[N], tenure[N], holders, askers, doubters, mustered;
bool ghost;

#define TRACKER (SEES_UP(0) -> 0 : 1)
#define DEAD (!SEES_UP(0) * BIT(0) | !SEES_UP(1) * BIT(1) | !SEES_UP(2) * BIT(2))
#define MUSTERED ((mustered | DEAD) == 7)
#define IN_FLIGHT (departures[me * N] + departures[me * N + 1] + departures[me * N + 2] > 0)
#define HOSTS (on[0] == me || on[MEMBERS - 1] == me)

inline tell(to) {
  if
  :: is_active[me] && to != me && (told[me] & BIT(to)) == 0 ->
    told[me] = told[me] | BIT(to);
    post(to, Wave, crosses[me], 0)
  :: else -> skip
  fi
}

// A message that may reveal the doings of our job. One that reveals nobody's is a bare `post`.
inline send(to, kind, a, b) { tell(to); post(to, kind, a, b) }

inline send_for_strangers(to) {
  if
#ifndef JOBS_KEPT_APART
  :: crosses[me] -> tell(to)
#endif
  :: else -> skip
  fi;
  post(to, AmongStrangers, 0, 0)
}

inline let_cross() {
  if
  :: is_active[me] && !crosses[me] ->
#ifndef CROSSING_NOT_RETOLD
    told[me] = 0;
#endif
    crosses[me] = true
  :: else -> skip
  fi
}

inline deliver(member) { assert(!had[member]); had[member] = true }

inline activate() {
  if
  :: !is_active[me] && !retired[me] ->
    is_active[me] = true;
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

inline learn(crossing) {
  if
  :: !is_active[me] && !retired[me] -> activate(); post(from, Subscribe, 0, 0)
  :: else -> skip
  fi;
#ifndef CROSSING_NOT_PASSED_ON
  if
  :: crossing -> let_cross()
  :: else -> skip
  fi;
#endif
  told[me] = told[me] | (is_active[me] && crossing == crosses[me] -> BIT(from) : 0)
}

inline retire(teller) {
  for (i : 0 .. N - 1) {
    if
    :: i != teller && i != me && (subscribers[me] & BIT(i)) != 0 -> post(i, Retire, 0, 0)
    :: else -> skip
    fi
  }
  is_active[me] = false; crosses[me] = false; retired[me] = true; told[me] = 0; subscribers[me] = 0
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
    :: owed[i * N + me] > 0 -> owed[i * N + me]--; send(i, Landed, 0, 0)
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
  :: is_active[me] -> send(TRACKER, Adopt, 0, 0)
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
  :: !present[me] -> marked[me] = is_active[me]; claim()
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
    activate();
    subscribers[me] = subscribers[me] | BIT(from);
    if
    :: !sweeping[me] -> sweep()
    :: else -> skip
    fi
  :: kind == AskNodes && sent_in == view[me] -> askers = askers | BIT(from); doubters = doubters | x * BIT(from)
  :: kind == Mustered -> mustered = mustered | BIT(from)
  :: kind == NodeSet && sent_in == view[me] ->
    activate();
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
  :: kind == ToStranger -> let_cross(); stranger = me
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
#ifndef TRACKER_KEEPS_QUIET
  activate();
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
  send(to, Commit, member, false)
#else
  send(to, Commit, member, marked[me])
#endif
}

inline leave() { present[me] = false; confirmed[me] = false; marked[me] = false; post(TRACKER, Drop, 0, 0) }

inline cause_effect(to) {
  effect_sent = true;
#ifdef EFFECT_UNPREFACED
  post(to, Effect, 0, 0)
#else
  send(to, Effect, 0, 0)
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
  STEP(HOPS > 0 && MAY_ACT, effect_sent = true; send(n, ToStranger, 0, 0)) \
  STEP(stranger == me && (n) != me && hops < HOPS, stranger = NONE; hops++; send_for_strangers(n)) \
  STEP(stranger == me && hops > 0 && on[MEMBERS - 1] == (n), stranger = NONE; send(n, Effect, 0, 0))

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
  STEP(sweeping[me] && !is_active[me] && !retired[me], activate())  // A flood: the tracker is slow to answer.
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

// Room: the matcher's books and the nodes' holds, while the seat moves, nodes die and join, and views are skipped.
// src/room/protocol.h has the messages. Every need wants the farm's only licence. Cores are left out, since each node checks its own.
//
// Always: at most one need runs, and it runs inside a hold.
// At rest: every member has reported, no hold awaits anybody, and the books list exactly the holds.
//
// check: seats -DVIEWS=2 -DDEATHS=0 -DMOVES=0
// check: death -DVIEWS=1 -DDEATHS=1 -DMOVES=1
// check: joiner -DVIEWS=2 -DDEATHS=1 -DMOVES=0 -DJOINER
// refute: obeys_former_matcher -DVIEWS=1 -DDEATHS=0 -DMOVES=0 -DOBEYS_FORMER_MATCHER
// refute: counts_before_all_report -DVIEWS=1 -DDEATHS=0 -DMOVES=0 -DCOUNTS_BEFORE_ALL_REPORT
// refute: tenure_outlasts_skip -DVIEWS=2 -DDEATHS=0 -DMOVES=0 -DTENURE_OUTLASTS_SKIP
// refute: awaits_dead_source -DVIEWS=1 -DDEATHS=1 -DMOVES=0 -DAWAITS_DEAD_SOURCE
// refute: death_frees_moving_need -DVIEWS=1 -DDEATHS=1 -DMOVES=1 -DDEATH_FREES_MOVING_NEED

#define N 3
#define NEEDS 2
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define AT(node, need) ((node) * NEEDS + (need))

mtype = { Call, Holdings, Reserve, ReserveAgain, Grant, Settle, Released };
chan wire[N * N] = [6] of { mtype, byte, byte, byte, byte };  // The kind, the sender's view, a tenure, and two values.

// By view. The first is 1.
byte latest = 1;
byte members[VIEWS + 2], seat[VIEWS + 2];

// Each node's own.
byte view[N], follows[N];
byte holds[N], tenants[N];  // Sets of needs.
byte awaited[N * NEEDS];    // Sets of nodes.

// Each matcher's.
byte tenure[N], reported[N];
byte booked[N * NEEDS];  // Sets of nodes.

byte granted, begun, moves, deaths;

hidden byte from, sent_in, t, x, y, i, j, before;
hidden mtype kind;

#define LIVES(n) HAS(members[latest], n)
#define SEES(n) HAS(members[view[me]], n)

inline post(to, what, stamp, a, b) {
  if
  :: LIVES(to) -> assert(nfull(wire[me * N + (to)])); wire[me * N + (to)] ! what, view[me], stamp, a, b
  :: else -> skip
  fi
}

inline discard(index) {
  do
  :: len(wire[index]) > 0 -> wire[index] ? _, _, _, _, _
  :: else -> break
  od
}

inline release_if_unused(need) {
  if
  :: HAS(holds[me], need) && !HAS(tenants[me], need) && awaited[AT(me, need)] == 0 ->
    holds[me] = holds[me] & ~BIT(need);
    post(seat[follows[me]], Released, follows[me], need, 0)
  :: else -> skip
  fi
}

inline forget_books(node) {
  tenure[node] = 0; reported[node] = 0;
  for (j : 0 .. NEEDS - 1) { booked[AT(node, j)] = 0 }
}

#ifdef TENURE_OUTLASTS_SKIP
#define SKIPPED false
#else
#define SKIPPED (view[me] != before + 1)
#endif

inline install(number) {
  before = view[me];
  view[me] = number;
  if
  :: seat[number] != me || SKIPPED -> forget_books(me)
  :: else -> skip
  fi;
  if
  :: seat[number] == me && tenure[me] == 0 -> tenure[me] = number
  :: else -> skip
  fi;
  reported[me] = reported[me] & members[number];
  for (i : 0 .. N - 1) {
    if
    :: !SEES(i) && !LIVES(i) -> discard(i * N + me)
    :: SEES(i) && tenure[me] != 0 && (tenure[me] == number || !HAS(members[before], i)) -> post(i, Call, tenure[me], 0, 0)
    :: else -> skip
    fi
  }
  for (j : 0 .. NEEDS - 1) {
#ifdef DEATH_FREES_MOVING_NEED
    booked[AT(me, j)] = ((booked[AT(me, j)] & ~members[number]) != 0 -> 0 : booked[AT(me, j)]);
#endif
    booked[AT(me, j)] = booked[AT(me, j)] & members[number];
    awaited[AT(me, j)] = awaited[AT(me, j)] & members[number];
    release_if_unused(j)
  }
  skip
}

#ifdef OBEYS_FORMER_MATCHER
#define IS_OBEYED true
#else
#define IS_OBEYED (t == follows[me])
#endif
#ifdef AWAITS_DEAD_SOURCE
#define MAY_COME(source) true
#else
#define MAY_COME(source) SEES(source)
#endif

inline receive(sender) {
  from = sender;
  wire[from * N + me] ? kind, sent_in, t, x, y;
  if
  :: view[me] < sent_in -> install(sent_in)
  :: else -> skip
  fi;
  if
  :: kind == Call && t > follows[me] -> follows[me] = t; post(from, Holdings, t, holds[me], 0)
  :: kind == Holdings && t == tenure[me] ->
    reported[me] = reported[me] | BIT(from);
    for (j : 0 .. NEEDS - 1) { booked[AT(me, j)] = booked[AT(me, j)] | (HAS(x, j) -> BIT(from) : 0) }
  :: kind == Released && t == tenure[me] -> booked[AT(me, x)] = booked[AT(me, x)] & ~BIT(from)
  :: (kind == Reserve || kind == ReserveAgain) && IS_OBEYED ->
    if
    :: MAY_COME(y) && (kind == Reserve || HAS(holds[me], x)) ->
      holds[me] = holds[me] | BIT(x);
      awaited[AT(me, x)] = awaited[AT(me, x)] | BIT(y);
      post(y, Grant, 0, x, 0)
    :: !MAY_COME(y) && kind == Reserve && !HAS(holds[me], x) -> post(from, Released, t, x, 0)
    :: else -> skip
    fi
  // The process goes with the Settle. It may also refuse to.
  :: kind == Grant && is_willing && (!HAS(begun, x) || HAS(tenants[me], x)) ->
    begun = begun | BIT(x);
    tenants[me] = tenants[me] & ~BIT(x);
    post(from, Settle, 0, x, true);
    release_if_unused(x)
  :: kind == Grant && !(is_willing && (!HAS(begun, x) || HAS(tenants[me], x))) -> post(from, Settle, 0, x, false)
  :: kind == Settle ->
    assert(!y || HAS(holds[me], x));
    tenants[me] = tenants[me] | (y -> BIT(x) : 0);
    assert((tenants[0] | tenants[1] | tenants[2]) != BIT(NEEDS) - 1);
    awaited[AT(me, x)] = awaited[AT(me, x)] & ~BIT(from);
    release_if_unused(x)
  :: else -> skip
  fi;
  is_willing = false
}

// A node that joined during the tenure can have had no order from an earlier matcher.
#ifdef COUNTS_BEFORE_ALL_REPORT
#define IS_COMPLETE true
#else
#define IS_COMPLETE ((members[tenure[me]] & members[view[me]] & ~reported[me]) == 0)
#endif
#define IS_LICENCE_FREE (IS_COMPLETE && booked[AT(me, 0)] == 0 && booked[AT(me, 1)] == 0)

// The needs wait on node 1.
#define STEPS_WITH(peer) \
  :: atomic { len(wire[peer * N + me]) > 0 -> \
       if :: is_willing = true :: wire[peer * N + me] ? [Grant, _, _, _, _] fi; d_step { receive(peer) } } \
  :: d_step { granted < NEEDS && HAS(reported[me], peer) && HAS(reported[me], 1) && IS_LICENCE_FREE -> \
       booked[AT(me, granted)] = BIT(peer); post(peer, Reserve, tenure[me], granted, 1); granted++ } \
  MOVE(peer, (peer + 1) % N) MOVE(peer, (peer + 2) % N)
#define MOVE(source, to) \
  :: d_step { moves < MOVES && HAS(booked[AT(me, 0)], source) && HAS(reported[me], to) -> \
       kind = (HAS(booked[AT(me, 0)], to) -> ReserveAgain : Reserve); \
       booked[AT(me, 0)] = booked[AT(me, 0)] | BIT(to); post(to, kind, tenure[me], 0, source); moves++ }

proctype Node(byte me) {
  bool is_willing;
end:
  do
  STEPS_WITH(0) STEPS_WITH(1) STEPS_WITH(2)
  :: d_step { LIVES(me) && view[me] < latest -> install(latest) }
  :: d_step { LIVES(me) && view[me] + 1 < latest && HAS(members[view[me] + 1], me) -> sent_in = view[me] + 1; install(sent_in) }
  :: d_step { HAS(tenants[me], 0) -> tenants[me] = tenants[me] & ~BIT(0); release_if_unused(0); skip }
  od
}

inline next_view(present) {
  latest++;
  members[latest] = present;
  if
  :: LIVES(0) -> seat[latest] = 0
  :: LIVES(1) && !LIVES(0) -> seat[latest] = 1
  :: LIVES(2) -> seat[latest] = 2
  fi
}

// A node has stopped by its verdict, but what it has sent may still arrive.
inline die(node) {
  d_step {
    deaths++;
    forget_books(node);
    view[node] = 0; follows[node] = 0; holds[node] = 0; tenants[node] = 0;
    for (j : 0 .. NEEDS - 1) { awaited[AT(node, j)] = 0 }
    for (i : 0 .. N - 1) { discard(i * N + node) }
    skip
  }
  next_view(members[latest - 1] & ~BIT(node))
}

#define MAY_DIE(node) :: atomic { latest <= VIEWS && deaths < DEATHS && LIVES(node) -> die(node) }

init {
  bool has_joined = true;
  atomic {
#ifdef JOINER
    has_joined = false;
#endif
    members[1] = (has_joined -> 7 : 3);
    run Node(0); run Node(1); run Node(2)
  }
  do
  :: atomic { latest <= VIEWS -> next_view(members[latest - 1]) }
  :: atomic { latest <= VIEWS && !has_joined -> has_joined = true; next_view(members[latest - 1] | BIT(2)) }
  MAY_DIE(0) MAY_DIE(1) MAY_DIE(2)
  :: timeout -> break
  od;
  atomic {
    assert(reported[seat[latest]] == members[latest]);
    for (i : 0 .. N - 1) {
      assert(!LIVES(i) || follows[i] == tenure[seat[latest]]);
      for (j : 0 .. NEEDS - 1) {
        assert(awaited[AT(i, j)] == 0);
        assert(HAS(booked[AT(seat[latest], j)], i) == HAS(holds[i], j))
      }
    }
    skip
  }
}

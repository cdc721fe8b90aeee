// A stream whose home moves or dies has no false end of file, and is not given up while a home lives, though no view settles.
//
// One process holds an end, and moves. Node 0 is the first home, which may hand the stream over once, and node 1 is its deputy.
// The arbiter is a further node, which lives. Each node answers its musters on installing a view. A home that has never moved
// drops its ghosts after a muster of its own, which settle.pml searches.
//
// check: home_dies -DHOPS=1 -DDEATHS=2 -DHANDOVERS=0
// check: home_moves -DHOPS=1 -DDEATHS=1 -DHANDOVERS=1
// refute: claim_confirms -DHOPS=1 -DDEATHS=1 -DHANDOVERS=1 -DCLAIM_CONFIRMS
// refute: open_holds_untold -DHOPS=1 -DDEATHS=1 -DHANDOVERS=1 -DOPEN_HOLDS_UNTOLD
// refute: dead_claimants_dropped -DHOPS=1 -DDEATHS=2 -DHANDOVERS=0 -DDEAD_CLAIMANTS_DROPPED
//
// long check: home_moves_and_dies -DHOPS=2 -DDEATHS=2 -DHANDOVERS=1
// long check: home_and_holder_die -DHOPS=2 -DDEATHS=2 -DHANDOVERS=0
// long refute: releases_unnumbered -DHOPS=2 -DDEATHS=2 -DHANDOVERS=0 -DRELEASES_UNNUMBERED
// long refute: one_muster -DHOPS=1 -DDEATHS=2 -DHANDOVERS=0 -DONE_MUSTER
// long refute: home_keeps_quiet -DHOPS=1 -DDEATHS=1 -DHANDOVERS=1 -DHOME_KEEPS_QUIET

#define N 4
#define ARBITER N
#define NOWHERE 7
#define NEVER 15
#define bit_(n) (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)

byte latest = 1, view[N + 1] = 1, died[N + 1] = NEVER;
#define member(n, v) ((v) < died[n])

#define POOL 20
#define COMMIT 1    // The body of these three is the address of a home.
#define REDIRECT 2
#define REHOMED 3
#define LANDED 4
#define HOLD 5
#define HELD 6
#define RELEASE 7
#define CLAIM 8     // Its body says whether the address is dead.
#define CANDIDATE 9 // Its body says whether it is a home, and whether it has ghosts.
#define ANSWER 10
#define RULING 11   // The claimants, and the view that it covers.
#include "pool.pml"

byte where = 2, hops, handovers;
byte holding = 4, unconfirmed, address[N], copies[N], owed[N];  // Each node as a holder.
byte home, holders = 4, ghost;                                   // The one home, if any, and its latest ghost's verdict.
byte heir_since;                                                 // The view in which the deputy became an heir.
byte forward = NOWHERE;
byte holding_number[N], number_claimed[N], number_ruled[N];      // So that a late release ends no later holding.
bool is_over;

// The arbiter's case. Claims and candidates have the view in which they were last sent.
byte heard[N] = 1, claimed[N], stood[N], homes, since, muster;
bool is_first;

hidden byte b, c, from, to, kind, stamp, load, lives;

inline land(x) {
  for (b : 0 .. N - 1) { if :: !has(unconfirmed, x) && has(owed[x], b) -> send(x, b, LANDED, 0); owed[x] = owed[x] & ~bit_(b) :: else fi }
}

inline ask_home(x) {
  c = address[x];
  if
  :: member(c, view[x]) -> send(x, c, HOLD, 0)
  :: else ->
    send(x, ARBITER, CLAIM, holding_number[x] << 1 | true)
#ifdef CLAIM_CONFIRMS
    unconfirmed = unconfirmed & ~bit_(x); land(x)
#endif
  fi
}

inline announce(x, new_home) {
  for (b : 0 .. N - 1) { if :: has(holders, b) -> send(x, b, REHOMED, new_home) :: else fi }
}

inline install(x) {
  view[x]++;
  discard(to_of(a) == x && !member(from_of(a), view[x]));
  for (b : 0 .. N - 1) {
    if
    :: died[b] == view[x] ->
      copies[x] = copies[x] & ~bit_(b); owed[x] = owed[x] & ~bit_(b);
      if :: (home == x || (home == NOWHERE && x == 1 && heir_since)) && has(holders, b) -> holders = holders & ~bit_(b); ghost = view[x] :: else fi
    :: else
    fi
  }
  if :: home == x && died[0] == view[x] -> announce(x, x) :: else fi;
  if :: x == 1 && home != 1 && died[0] == view[x] -> heir_since = view[x] :: else fi;
  if
  :: x == 1 && heir_since -> send(x, ARBITER, CANDIDATE, 2)
  :: home == x && x != 0 && ghost -> send(x, ARBITER, CANDIDATE, 3)
#ifndef HOME_KEEPS_QUIET
  :: home == x && !member(0, view[x]) && !ghost -> send(x, ARBITER, CANDIDATE, 1)
#endif
  :: else
  fi;
  if
  :: has(holding, x) && !member(address[x], view[x]) -> ask_home(x)
#ifndef OPEN_HOLDS_UNTOLD
  :: has(unconfirmed, x) && member(address[x], view[x]) -> send(x, ARBITER, CLAIM, holding_number[x] << 1)
#endif
  :: else
  fi;
  send(x, ARBITER, ANSWER, 0)
}

inline rebuild() { since = view[ARBITER]; muster = since; is_first = true }

inline arbiter_installs() {
  view[ARBITER]++;
  discard(to_of(a) == ARBITER && !member(from_of(a), view[ARBITER]));
  for (b : 0 .. N - 1) {
    if :: !since -> claimed[b] = 0; stood[b] = 0; homes = 0 :: else fi;
#ifdef DEAD_CLAIMANTS_DROPPED
    if :: died[b] == view[ARBITER] -> claimed[b] = 0 :: else fi;
#endif
    if :: stood[b] && died[b] == view[ARBITER] -> stood[b] = 0; rebuild() :: else fi
  }
}

inline decide() {
  c = NOWHERE; load = since << 4;
  for (b : 0 .. N - 1) {
    if :: stood[b] >= since && (c == NOWHERE || has(homes, b)) -> c = b :: else fi;
    if :: claimed[b] >= since -> load = load | bit_(b) :: else fi
  }
  if
  :: c == NOWHERE -> assert(home == NOWHERE); is_over = true
  :: else ->
    send(ARBITER, c, RULING, load);
    for (b : 0 .. N - 1) { if :: has(load & unconfirmed, b) && !member(address[b], latest) -> send(ARBITER, b, REDIRECT, c) :: else fi }
  fi;
  since = 0; muster = 0
}

inline receive(x) {
  if
  :: kind == COMMIT ->
    where = x; owed[x] = owed[x] | bit_(from);
    if :: !has(holding, x) -> holding = holding | bit_(x); unconfirmed = unconfirmed | bit_(x); holding_number[x]++; address[x] = load; ask_home(x) :: else fi;
    land(x)
  :: kind == LANDED -> copies[x] = copies[x] & ~bit_(from)
  :: kind == HOLD && x == 0 && forward != NOWHERE -> send(x, from, REDIRECT, forward)
  :: kind == HOLD && !(x == 0 && forward != NOWHERE) -> holders = holders | bit_(from); send(x, from, HELD, 0)
  :: kind == HELD -> unconfirmed = unconfirmed & ~bit_(x); land(x)
#ifdef RELEASES_UNNUMBERED
  :: kind == RELEASE && home == x -> holders = holders & ~bit_(from)
#endif
  :: kind == RELEASE && home == x && load >= number_ruled[from] -> holders = holders & ~bit_(from)
  :: kind == REDIRECT && has(unconfirmed, x) -> address[x] = load; ask_home(x)
  :: kind == REHOMED && has(holding, x) -> address[x] = load
  :: kind == REHOMED && !has(holding, x) -> send(x, load, RELEASE, holding_number[x])
  :: kind == ANSWER -> heard[from] = stamp
  :: (kind == CLAIM || kind == CANDIDATE) && stamp >= (since -> since : view[x]) ->
    if
    :: kind == CLAIM -> claimed[from] = stamp; number_claimed[from] = load >> 1; load = load & 1
    :: else -> stood[from] = stamp; homes = homes | (load & 1) << from; load = load >> 1
    fi;
    if :: load && !since -> rebuild() :: else fi
  :: kind == RULING && stamp == view[x] && (home == x || heir_since) ->
    if
    :: home != x -> assert(home == NOWHERE); home = x; ghost = (ghost -> ghost : heir_since); heir_since = 0; is_over = forward != NOWHERE
    :: else
    fi;
    if :: ghost <= load >> 4 -> ghost = 0 :: else fi;
    for (b : 0 .. N - 1) {
      if
      :: has(load, b) && member(b, view[x]) -> holders = holders | bit_(b); number_ruled[b] = number_claimed[b]
      :: has(load, b) && !member(b, view[x]) -> ghost = view[x]
      :: else
      fi
    }
    announce(x, x)
  :: else
  fi
}

inline judge() {
  lives = where != NOWHERE;
  for (a : 0 .. POOL - 1) { lives = lives || kind_of(a) == COMMIT }
  assert(is_over || !lives || home == NOWHERE || holders || ghost);
  is_over = is_over || !lives
}

inline condemn(x) {
  latest++; died[x] = latest;
  where = (where == x -> NOWHERE : where);
  if :: home == x -> home = NOWHERE; holders = 0; ghost = 0 :: else fi;
  holding = holding & ~bit_(x); unconfirmed = unconfirmed & ~bit_(x); copies[x] = 0; owed[x] = 0; view[x] = 0;
  discard(to_of(a) == x)
}

#define step(guard, deed) :: d_step { !is_over && (guard) -> deed; judge() }
#define runs(n) member(n, latest)
#define each_peer(m) \
  step(where == n && m != n && hops < HOPS && member(m, view[n]) && !has(unconfirmed, n) && !has(copies[n], m), \
       hops++; where = NOWHERE; copies[n] = copies[n] | bit_(m); send(n, m, COMMIT, address[n])) \
  step(n == 0 && home == 0 && m != 0 && handovers < HANDOVERS && !ghost && view[m] == view[0], \
       handovers++; home = m; forward = m; announce(0, m))

proctype node(byte n) {
end:
  do
  step(runs(n) && view[n] < latest, install(n))
  step(runs(n) && latest <= DEATHS, condemn(n))
  step(has(holding & ~unconfirmed, n) && where != n && !copies[n],
       holding = holding & ~bit_(n); c = address[n]; address[n] = 0; send(n, c, RELEASE, holding_number[n]))
  each_peer(0) each_peer(1) each_peer(2) each_peer(3)
  od
}

proctype wire(byte k) {
end:
  do
  step(k < count && (k == 0 || link[k - 1] != link[k]) && view[to_of(k)] >= stamp_of(k),
       from = from_of(k); to = to_of(k); kind = kind_of(k); stamp = stamp_of(k); load = body[k]; remove(k); receive(to))
  od
}

#define has_answered(n) (heard[n] >= muster || !member(n, view[ARBITER]))
#define mustered (muster && has_answered(0) && has_answered(1) && has_answered(2) && has_answered(3))

init {
  byte n;
  atomic {
    for (n : 0 .. N - 1) { run node(n) }
    for (n : 0 .. POOL - 1) { run wire(n) }
  }
end:
  do
  step(view[ARBITER] < latest, arbiter_installs())
#ifdef ONE_MUSTER
  step(mustered, decide())
#endif
  step(mustered && is_first, is_first = false; muster = view[ARBITER])
  step(mustered && !is_first, decide())
  od
}

// The inquest of src/jobs/ledger/lost_jobs.cc and flush.cc: a job is put down to node failure only if its real
// status can never reach the store, and no view has to settle for that.
//
// A first process has exited on node 3, whose news of that is on its way to the coordinators. There are two seats.
// Any node may crash, any view may give the seats to any members, and nodes install views late or skip them.
// One that has crashed may have reached only some of those that it sent to. A search of two views takes minutes.
//
// check: one_view -DVIEWS=1
// refute: one_round -DVIEWS=1 -DONE_ROUND
// refute: no_handing_on -DVIEWS=1 -DNO_HANDING_ON
// refute: no_load -DVIEWS=1 -DNO_LOAD
// refute: no_fence -DVIEWS=1 -DNO_FENCE
// refute: dead_not_excused -DVIEWS=1 -DDEAD_NOT_EXCUSED

#define N 4
#define BIT(n) (1 << (n))
#define SEATS(v) (BIT(first[v]) | BIT(second[v]))
#define EACH(step) step(0) step(1) step(2) step(3)

byte wire[N * N];  // The views in which the submissions that are on their way were sent.

byte latest, members[VIEWS + 1], first[VIEWS + 1], second[VIEWS + 1], term[VIEWS + 1];
byte view[N];
byte crashed, submitting, heard, known_stored, wrote, loaded;  // Sets of nodes.
byte round[N], round_view[N], awaited[N];
bool in_store, blamed;

hidden byte i, sent_in, before;

inline submit(me) {
  for (i : 0 .. N - 1) {
    wire[me * N + i] = wire[me * N + i] | (i != me && SEATS(view[me]) & ~crashed & BIT(i)) << view[me]
  }
}

inline discard(me, set) {
  for (i : 0 .. N - 1) { wire[i * N + me] = ((set) & BIT(i) -> 0 : wire[i * N + me]) }
}

inline install(me, next) {
  before = view[me];
  view[me] = next;
  discard(me, ~members[next]);
#ifndef DEAD_NOT_EXCUSED
  awaited[me] = awaited[me] & members[next];
#endif
#ifndef NO_HANDING_ON
  submitting = submitting | heard & ~known_stored & BIT(me);
#endif
  if
  :: submitting & BIT(me) && (term[next] != term[before] || heard & BIT(me)) -> submit(me)
  :: else
  fi;
  if
  :: term[next] != term[before] -> round[me] = 0; round_view[me] = 0; awaited[me] = 0; loaded = loaded & ~BIT(me); wrote = wrote & ~BIT(me)
  :: else
  fi;
  if
  :: SEATS(next) & BIT(me) -> heard = heard | submitting & BIT(me)
  :: else -> heard = heard & ~BIT(me); known_stored = known_stored & ~BIT(me)
  fi
}

inline forget(n) {
  view[n] = 0; round[n] = 0; round_view[n] = 0; awaited[n] = 0; submitting = submitting & ~crashed;
  heard = heard & ~crashed; known_stored = known_stored & ~crashed; wrote = wrote & ~crashed; loaded = loaded & ~crashed
}

inline catch_up(me, wanted) {
  if
  :: view[me] < wanted -> install(me, wanted)
  :: else
  fi
}

inline receive(me, from) {
  sent_in = 0;
  do
  :: wire[from * N + me] & BIT(sent_in) -> break
  :: else -> sent_in++
  od;
  wire[from * N + me] = wire[from * N + me] & ~BIT(sent_in);
  catch_up(me, sent_in);
  heard = heard | (term[sent_in] == term[view[me]]) << me
}

#ifdef NO_FENCE
#define MAY_WRITE true
#else
#define MAY_WRITE (view[me] == latest)
#endif
#define LIVES (!(crashed & BIT(me)))
#define RECEIVE(from) :: d_step { LIVES && wire[from * N + me] -> receive(me, from) }
// A member's answer to a flush comes behind its submissions, and behind its news of what it has stored in this term.
#define ANSWER(from) :: d_step { LIVES && awaited[me] & ~crashed & BIT(from) && !wire[from * N + me] && \
  view[from] >= round_view[me] && term[view[from]] == term[view[me]] -> \
  catch_up(me, view[from]); awaited[me] = awaited[me] & ~BIT(from); \
  heard = heard | (wrote >> from & 1) << me; known_stored = known_stored | (wrote >> from & 1) << me }
#define INSTALL(next) :: d_step { LIVES && view[me] < next && next <= latest -> install(me, next % (VIEWS + 1)) }

proctype node(byte me) {
end:
  do
  EACH(RECEIVE)
  EACH(ANSWER)
  EACH(INSTALL)
  :: d_step { LIVES && heard & ~known_stored & BIT(me) && MAY_WRITE ->
       assert(!blamed);
       in_store = true; wrote = wrote | BIT(me);
       known_stored = known_stored | BIT(me) }
  :: d_step { LIVES && first[view[me]] == me && !(loaded & BIT(me)) ->
       loaded = loaded | BIT(me);
#ifndef NO_LOAD
       heard = heard | in_store << me; known_stored = known_stored | in_store << me
#endif
     }
  :: d_step { LIVES && loaded & ~heard & BIT(me) && round[me] < 3 && awaited[me] == 0 ->
       round[me]++;
#ifdef ONE_ROUND
       round[me] = (round[me] == 2 -> 3 : round[me]);
#endif
       if
       :: round[me] == 3 -> assert(!in_store); blamed = true
       :: else ->
          awaited[me] = (round[me] == 1 -> members[view[me]] : SEATS(view[me])) & ~BIT(me);
          round_view[me] = view[me]
       fi; skip }
  od
}

// A node's crash and its verdict are one step: until then it may simply take no step.
init {
  byte victim, one, other;
  atomic {
    members[0] = BIT(N) - 1; second[0] = 1; submitting = BIT(3);
    d_step { submit(3); skip };
    run node(0); run node(1); run node(2); run node(3)
  }
  do
  :: atomic { latest < VIEWS ->
       select(victim : 0 .. N); select(one : 0 .. N - 1); select(other : 0 .. N - 1);
       d_step {
         if
         :: one != other && !((BIT(one) | BIT(other)) & (crashed | BIT(victim))) ->
            latest++;
            if
            :: victim < N -> crashed = crashed | BIT(victim); discard(victim, 255); forget(victim)
            :: else
            fi;
            members[latest] = members[0] & ~crashed; first[latest] = one; second[latest] = other;
            term[latest] = (one == first[latest - 1] && other == second[latest - 1] -> term[latest - 1] : latest)
         :: else
         fi;
         victim = 0; one = 0; other = 0 } }
  :: timeout -> assert(in_store != blamed); break  // The job has exactly one status in the end.
  od
}

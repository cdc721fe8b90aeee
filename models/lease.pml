// The lease rule: once a view has declared a node dead, that node holds no lease.
//
// One node, the coordinators A, B and C, and a spare D that may replace C, which may then replace B.
// Any of them may pause at any step,
// since time passes whether or not they act, and any message may be lost. A coordinator may restart with no
// memory. A commit may land long after it was sent, even from a coordinator that has restarted since.
// The node has two threads. One keeps the lease, and may join again after a verdict. The other does the work, and
// learns of both from a queue, however late. It is that one which must not run.
// Clocks agree here: the margin for drift is tested on the real code, in tests/membership.
//
// check: restarts -DRESTARTS=1
// check: succession -DSUCCESSION
// refute: lease_read_directly -DLEASE_READ_DIRECTLY
// refute: lease_from_news -DLEASE_FROM_NEWS
// refute: lease_from_receipt -DLEASE_FROM_RECEIPT
// refute: early_vote -DEARLY_VOTE
// refute: grant_after_vote -DGRANT_AFTER_VOTE
// refute: vote_without_view -DVOTE_WITHOUT_VIEW
// refute: restart_without_view -DRESTARTS=1 -DRESTART_WITHOUT_VIEW
// refute: endless_mandate -DSUCCESSION -DENDLESS_MANDATE
// refute: former_ignored -DSUCCESSION -DFORMER_IGNORED
// refute: stopped_counts_at_once -DSUCCESSION -DSTOPPED_COUNTS_AT_ONCE
// refute: only_last_term -DSUCCESSION -DTERMS=3 -DONLY_LAST_TERM
// refute: verdict_without_store -DVERDICT_WITHOUT_STORE
// refute: binding_votes_forgotten -DRESTARTS=1 -DVERDICT_WITHOUT_STORE -DBINDING_VOTES
// refute: verdict_is_reachable -DSUCCESSION -DNEVER_DEAD

#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifdef SUCCESSION
#define SEATS 4
#define LAST_VIEW TERMS
#else
#define SEATS 3
#define LAST_VIEW 3
#endif
#define LEASE 1    // In ticks.
#define MANDATE 2
#ifdef EARLY_VOTE
#define SILENCE 0
#else
#define SILENCE LEASE
#endif
#define A 0
#define B 1
#define C 2
#define D 3
#define bit_of(c) (1 << (c))
#define EACH(c) for (c : 0 .. SEATS - 1)

// The store. View 1 has the coordinators ABC. With SUCCESSION, view 2 has ABD, and view 3 ACD.
byte view = 1;
bool dead;
#ifdef SUCCESSION
#define term_of(v) (v)
#else
#define term_of(v) 1
#endif
#define seats_in(term) ((term) == 1 -> 7 : ((term) == 2 -> 11 : 13))
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define carries(set, term) (count((set) & seats_in(term)) >= 2)

// The coordinators.
byte known[SEATS] = 1;  // The view that each has.
byte silent[SEATS];     // Ticks since it last granted, or started.
byte voted;             // Who remembers a vote in the view it has.
byte ballot[4];         // By view: whose votes are in the network, for ever.
byte term_age[4];       // By term: ticks since it ended.
byte lapsed[4];         // By term: who had learnt of its end one lease ago, and so has no grant running.
byte restarts;
#define serves(c) (seats_in(term_of(known[c])) & bit_of(c))
#define is_past(c, term) (term_of(known[c % SEATS]) > (term) -> bit_of(c) : 0)
#define past(term) ((is_past(A, term) | is_past(B, term) | is_past(C, term) | is_past(D, term)) & seats_in(term))

// The node. It has one heartbeat out at a time.
byte node_term = 1;
byte age;           // Of that heartbeat.
byte acks[4];       // By term: who has granted on it.
byte lease;         // Ticks left.
bool has_news;      // Of that lease, in the queue.
byte loops_lease;   // Ticks left, as the loop knows.
bool has_rejoined;  // The next incarnation has a lease. In the queue, that comes after the expulsion.
bool is_expelled;   // The loop has destroyed the first incarnation.
#ifdef LEASE_READ_DIRECTLY
#define loop_runs (!is_expelled && (lease > 0 || has_rejoined))
#else
#define loop_runs (!is_expelled && loops_lease > 0)
#endif

inline tick() {
  lease = (lease > 0 -> lease - 1 : 0);
  loops_lease = (loops_lease > 0 -> loops_lease - 1 : 0);
  age = (age < LEASE -> age + 1 : age);
  term_age[1] = (term_of(view) > 1 && term_age[1] < MANDATE -> term_age[1] + 1 : term_age[1]);
  term_age[2] = (term_of(view) > 2 && term_age[2] < MANDATE -> term_age[2] + 1 : term_age[2]);
  lapsed[1] = past(1);  // A lease is one tick.
  lapsed[2] = past(2);
  EACH(i) {
    silent[i] = (silent[i] < LEASE -> silent[i] + 1 : LEASE);
  }
  i = 0
}

active proctype clock() {
  byte i;
  do
  :: d_step { tick() }
  od
}

active proctype node() {
  do
  :: d_step { age = 0; acks[1] = 0; acks[2] = 0; acks[3] = 0 }
  :: d_step { node_term != term_of(view) -> node_term = term_of(view) }
  :: d_step {
       carries(acks[node_term], node_term) ->
       has_news = true;
#ifdef LEASE_FROM_RECEIPT
       lease = LEASE
#else
       lease = (LEASE - age > lease -> LEASE - age : lease)
#endif
     }
  :: d_step { dead -> has_rejoined = true }
  :: d_step {  // The loop takes the news, which says when the lease ends.
       has_news ->
       has_news = false;
#ifdef LEASE_FROM_NEWS
       loops_lease = LEASE
#else
       loops_lease = lease
#endif
     }
  :: d_step { dead -> is_expelled = true }
  od
}

// At best, a mandate was proved at the very moment that its term ended. No grant outlasts it.
#ifdef ENDLESS_MANDATE
#define has_mandate true
#else
#define has_mandate (term_of(known[c]) == term_of(view) || term_age[term_of(known[c])] + LEASE <= MANDATE)
#endif
#ifdef GRANT_AFTER_VOTE
#define bound_by_vote false
#else
#define bound_by_vote (voted & bit_of(c))
#endif

active [SEATS] proctype coordinator() {
  byte c = _pid - 2;
  do
  :: d_step {  // Grant.
       serves(c) && !bound_by_vote && has_mandate ->
       acks[term_of(known[c])] = acks[term_of(known[c])] | bit_of(c);
       silent[c] = 0
     }
  :: d_step {  // Vote.
       serves(c) && silent[c] >= SILENCE ->
       voted = voted | bit_of(c);
       ballot[known[c]] = ballot[known[c]] | bit_of(c)
     }
  :: d_step {  // Learn of a view in which the node lives, which voids its vote. It may never hear of the verdict.
       known[c] != view ->
       silent[c] = (serves(c) -> silent[c] : 0);
       known[c] = view;
#ifndef BINDING_VOTES
       voted = voted & ~bit_of(c)
#endif
     }
  :: d_step {  // Restart, and commit a view before serving.
       restarts < RESTARTS && view < LAST_VIEW && !dead ->
       restarts++;
#ifndef RESTART_WITHOUT_VIEW
       view++;
#endif
       known[c] = view;
       silent[c] = 0;
       voted = voted & ~bit_of(c)
     }
  od
}

#ifdef VOTE_WITHOUT_VIEW
#define votes (ballot[1] | ballot[2] | ballot[3])
#else
#define votes ballot[view]
#endif
#ifdef STOPPED_COUNTS_AT_ONCE
#define out_of(term) past(term)
#else
#define out_of(term) lapsed[term]
#endif
#define outlasted(term) (term_of(view) <= (term) || carries(votes | out_of(term), term) || term_age[term] >= MANDATE)
#if defined(FORMER_IGNORED)
#define former_outlasted true
#elif defined(ONLY_LAST_TERM)
#define former_outlasted (term_of(view) == 1 || outlasted(term_of(view) - 1))
#else
#define former_outlasted (outlasted(1) && outlasted(2))
#endif

// Compare-and-swap: a verdict lands only on the view in which its votes were cast.
active proctype store() {
  do
  :: d_step { !dead && view < LAST_VIEW -> view++ }
  :: d_step { !dead && carries(votes, term_of(view)) && former_outlasted -> dead = true }
#ifdef VERDICT_WITHOUT_STORE  // The voters tell of it themselves, whatever the store has or will have.
  :: d_step { !dead && (carries(ballot[1], 1) || carries(ballot[2], 1) || carries(ballot[3], 1)) -> dead = true }
#endif
#ifdef NEVER_DEAD
  :: assert(!dead)
#endif
  :: assert(!(dead && (lease > 0 || loop_runs)))
  od
}

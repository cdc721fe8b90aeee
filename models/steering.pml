// A job's limit on its way to the matcher, while the seats change and views are skipped. Ledger::publish has the rule.
// Each view has two coordinators of the three nodes, and one of them is the matcher. Deaths are left out: a dead node grants nothing.
//
// Always: once the change has been confirmed, no node that takes itself for the matcher would grant room without it.
//
// check: seats
// refute: any_one_will_do -DANY_ONE_WILL_DO
// refute: no_muster -DNO_MUSTER
// refute: grants_while_loading -DGRANTS_WHILE_LOADING
// refute: trusts_after_skip -DTRUSTS_AFTER_SKIP

#define N 3
#define VIEWS 3
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)

// By view. The first is 1.
byte latest = 1;
byte seats[VIEWS + 1], matcher[VIEWS + 1], term[VIEWS + 1];

byte view[N];
bool knows[N], has_all[N];  // The second is Ledger::Parts::has_all_settings.
byte load_began_in[N];      // A term, or 0.
bool load_found[N];

byte writers_view = 1, held;  // The coordinators that have answered in the writer's term.
bool is_stored, is_confirmed;

#ifdef TRUSTS_AFTER_SKIP
#define SKIPS(to) false
#else
#define SKIPS(to) ((to) != view[me] + 1)
#endif
#ifdef GRANTS_WHILE_LOADING
#define MAY_GRANT true
#else
#define MAY_GRANT has_all[me]
#endif

inline install(number) {
  if
  :: term[number] > view[me] -> has_all[me] = has_all[me] && !SKIPS(number) && HAS(seats[number], me)
  :: else -> skip
  fi;
  knows[me] = knows[me] && HAS(seats[number], me);
  view[me] = number
}

#define HAS_SEAT HAS(seats[view[me]], me)

proctype Node(byte me) {
end:
  do
  :: d_step { view[me] < latest -> install(latest) }
  :: d_step { view[me] < latest -> install(view[me] + 1) }
  :: d_step { HAS_SEAT && !has_all[me] -> load_began_in[me] = term[view[me]]; load_found[me] = is_stored }
  :: d_step { HAS_SEAT && load_began_in[me] == term[view[me]] -> knows[me] = knows[me] || load_found[me]; has_all[me] = true }
  :: d_step { HAS_SEAT && term[view[me]] == term[writers_view] -> knows[me] = true }
  // A write is fenced by the view.
  :: d_step { HAS_SEAT && knows[me] && view[me] == latest -> is_stored = true }
  :: d_step { HAS_SEAT && knows[me] && is_stored && term[view[me]] == term[writers_view] -> held = held | BIT(me) }
  :: d_step { matcher[view[me]] == me && MAY_GRANT -> assert(knows[me] || !is_confirmed) }
  od
}

#ifdef ANY_ONE_WILL_DO
#define IS_HELD (held != 0)
#else
#define IS_HELD (held == seats[writers_view])
#endif
#ifdef NO_MUSTER
#define HAS_ANSWERED(n) true
#else
#define HAS_ANSWERED(n) (view[n] >= term[writers_view])
#endif

proctype Writer() {
end:
  do
  :: d_step { writers_view < latest -> held = (term[latest] > writers_view -> 0 : held); writers_view = latest }
  :: d_step { IS_HELD && HAS_ANSWERED(0) && HAS_ANSWERED(1) && HAS_ANSWERED(2) -> is_confirmed = true }
  od
}

#define NEXT_VIEW(one, other) \
  :: d_step { latest < VIEWS -> \
       latest++; seats[latest] = BIT(one) | BIT(other); matcher[latest] = one; \
       term[latest] = (seats[latest] == seats[latest - 1] -> term[latest - 1] : latest) }

init {
  atomic {
    seats[1] = BIT(0) | BIT(1); term[1] = 1;
    view[0] = 1; view[1] = 1; view[2] = 1;
    has_all[0] = true; has_all[1] = true;
    run Node(0); run Node(1); run Node(2); run Writer()
  }
end:
  do
  NEXT_VIEW(0, 1) NEXT_VIEW(1, 0) NEXT_VIEW(0, 2) NEXT_VIEW(2, 0) NEXT_VIEW(1, 2) NEXT_VIEW(2, 1)
  od
}

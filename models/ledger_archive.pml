// The chain of writes of src/jobs/ledger/archive.cc: a coordinator whose stamp is the store's has all that the store
// has, and so need not load it again.
//
// Each write adds a record of its own. It may land after its writer has given up on it, and the news of it may be
// lost or overtaken.
//
// check: four_writes -DWRITES=4
// refute: any_stamp_is_taken -DWRITES=3 -DNO_CHAIN
// refute: stamps_are_only_counts -DWRITES=3 -DONLY_COUNTS

#define BIT(n) (1 << (n))
#define EACH(step) step(1) step(2) step(3) step(4)

byte store, store_stamp;      // `store`, `table` and the four below are sets of writes.
byte table[2], stamp[2];
byte flying, landed;
byte told[2], links[2];       // On their way to a coordinator, and received by it.
byte writes, follows[5], stamp_of[5];
byte awaited[2], doubtful[2];  // A write of its own.
hidden byte w;

inline learn(write) {
  table[me] = table[me] | BIT(write);
  links[me] = links[me] | BIT(write);
#ifdef NO_CHAIN
  stamp[me] = stamp_of[write]
#endif
}

inline succeed(write) { learn(write); told[1 - me] = told[1 - me] | BIT(write) }

#define HEAR(n) :: d_step { told[me] & BIT(n) -> told[me] = told[me] & ~BIT(n); learn(n) }
#define FOLLOW(n) :: d_step { links[me] & BIT(n) && follows[n] == stamp[me] -> stamp[me] = stamp_of[n] }
#define LAND(n) :: d_step { flying & BIT(n) && follows[n] == store_stamp -> \
  flying = flying & ~BIT(n); landed = landed | BIT(n); store = store | BIT(n); store_stamp = stamp_of[n] }

active [2] proctype coordinator() {
  byte me = _pid;
  do
  EACH(HEAR)
  EACH(FOLLOW)
  EACH(LAND)
  :: d_step { !awaited[me] && writes < WRITES ->
       writes++; awaited[me] = writes; flying = flying | BIT(writes); follows[writes] = stamp[me];
#ifdef ONLY_COUNTS
       stamp_of[writes] = stamp[me] + 1
#else
       stamp_of[writes] = writes
#endif
     }
  :: d_step { awaited[me] && landed & BIT(awaited[me]) -> w = awaited[me]; awaited[me] = 0; succeed(w) }
  :: d_step { awaited[me] -> doubtful[me] = awaited[me]; awaited[me] = 0 }
  :: d_step { doubtful[me] && stamp_of[doubtful[me]] == store_stamp -> w = doubtful[me]; doubtful[me] = 0; succeed(w) }
  :: d_step { stamp[me] != store_stamp -> table[me] = table[me] | store; stamp[me] = store_stamp }
  :: assert(!(table[me] & ~store) && (stamp[me] != store_stamp || table[me] == store))
  od
}

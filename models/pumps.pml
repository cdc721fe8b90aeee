// A program with two threads writes to two pumps with no trap, and then does something through vproc: an exit, a
// signal or a move (src/native/process/pumps.h). Each pump leads to a pipe whose reader may leave at any time.
//
// - The daemon gets the writes in the order in which they returned, and all of them before the act. Its backlog
//   keeps that order, so a crash leaves a prefix: see write_behind.py.
// - No write succeeds if the reader had gone when the program began, or if the program has heard that it has.
// - No writer sleeps for ever.
//
// A write is one page here. That none is torn is up to PumpEnd, which cuts only between pages.
//
// check: sound
// refute: no_sweep_before_a_message -DNO_SWEEP
// refute: both_pumps_open -DBOTH_OPEN
// refute: opened_without_asking -DNO_CHECK
// refute: credit_not_recalled -DNO_RECALL
// refute: no_look_for_sleepers -DNO_LOOK

#define WRITES 4

mtype = { bytes, check, act, allowed, refused, recall, news, plugged, asking, open, watched };

chan to_daemon = [8] of { mtype, byte };
chan to_agent = [8] of { mtype, byte };
chan pipe[2] = [WRITES] of { byte };
mtype state[2] = plugged;
bool is_rung[2], is_in_doubt[2];
byte sleepers[2];
bool is_gone[2], is_known_gone[2];
byte begun, returned, received, ended;

inline sweep(p) {
  do
  :: pipe[p] ? number -> to_daemon ! bytes, number
  :: empty(pipe[p]) -> number = 0; break
  od
}

inline plug(p) {
  if
  :: state[p] == open -> sweep(p); state[p] = plugged; is_in_doubt[p] = true
  :: else
  fi
}

proctype Writer() {
  byte to, number;
  do
  :: atomic {
       begun < WRITES -> begun++;
       select (to : 0 .. 1);
       sleepers[to]++;
       is_rung[to] = is_rung[to] || state[to] == plugged  // Only now, however often it finds the pipe full.
     }
     atomic {
       state[to] == open || state[to] == watched -> sleepers[to]--;
       if
       :: state[to] == open -> assert(!is_known_gone[to]); returned++; pipe[to] ! returned
       :: state[to] == watched && !is_gone[to] -> sweep(0); sweep(1); returned++; to_daemon ! bytes, returned
       :: else  // SIGPIPE.
       fi
     }
  :: begun == WRITES -> break
  od;
  ended++
}

inline tend(p) {
  if
  :: state[p] == plugged && is_rung[p] -> is_rung[p] = false; state[p] = asking; to_daemon ! check, p
  :: state[p] == open -> plug(p)
  :: state[p] == watched -> state[p] = plugged; is_in_doubt[p] = true
#ifndef NO_LOOK
  :: state[p] == plugged && is_in_doubt[p] -> is_in_doubt[p] = false; is_rung[p] = is_rung[p] || sleepers[p] > 0
#endif
  fi
}

proctype Agent() {
  byte q, number;
end:
  do
  :: atomic { tend(0) }
  :: atomic { tend(1) }
  :: atomic {
       to_agent ? allowed, q ->
#ifndef BOTH_OPEN
       plug(1 - q);
#endif
       state[q] = open
     }
  :: atomic { to_agent ? refused, q -> state[q] = watched }
  :: atomic { to_agent ? recall, q -> plug(q) }
  :: atomic { to_agent ? news, q -> is_known_gone[q] = true }
  :: atomic {
       ended == 2 -> ended++;
#ifndef NO_SWEEP
       sweep(0); sweep(1);
#endif
       to_daemon ! act, 0
     }
  od
}

inline lose_reader(p) {
  !is_gone[p] -> is_gone[p] = true;
#ifndef NO_RECALL
  to_agent ! recall, p;
#endif
  to_agent ! news, p
}

// With the pipes' homes.
proctype Daemon() {
  byte value;
end:
  do
  :: atomic { to_daemon ? bytes, value -> received++; assert(value == received) }
  :: atomic { to_daemon ? act, _ -> assert(received == returned) }
  :: atomic {
       to_daemon ? check, value ->
       if
#ifdef NO_CHECK
       :: to_agent ! allowed, value
#endif
       :: !is_gone[value] -> to_agent ! allowed, value
       :: to_agent ! refused, value  // The pipe may be full.
       fi
     }
  :: atomic { lose_reader(0) }
  od
}

init {
  atomic {
    if
    :: is_gone[1] = true; is_known_gone[1] = true
    :: skip
    fi;
    run Daemon(); run Agent(); run Writer(); run Writer()
  }
}

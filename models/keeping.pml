// check: one_frame
// refute: thaws_for_any_daemon -DTHAW_UNCLAIMED
// refute: death_is_told_before_the_freeze -DNO_LIFELINE
// refute: inputs_are_not_compared -DNO_COMPARISON
// refute: receipt_has_the_last_attempts_inputs -DLATEST_STAMPS
// refute: vigil_is_taken_up_again -DSECOND_VIGIL
// refute: licence_is_free_at_the_verdict -DNO_LIEN
// refute: vigil_ends_before_the_keepers_patience -DHASTY_VIGIL
// refute: room_is_not_booked_first -DNO_BOOKING
// refute: unclaimed_frame_is_left -DNO_ENDING
// refute: forsaken_frame_still_writes -DNO_ANSWER
// refute: gate_opens_for_an_unclaimed_frame -DEARLY_GATE
// refute: frame_outlasts_a_discard -DNO_KILL
/* One kept frame (src/room/keeping.h, src/keeper). Its host is cut off or crashes twice, its keeper may be killed, its
 * input edited and its job killed, and a rival wants its licence and its room. Its need lives on another machine, and
 * starts afresh elsewhere when it gives the frame up. Messages are late, and die with their host's incarnation.
 *
 * 1. The frame runs only under an attempt that has not been reported dead.
 * 2. It neither runs nor writes once a later run has begun, and does not go on after a discard.
 * 3. It goes on only with the inputs of its start, and its receipt has those.
 * 4. While it may yet go on, or its keeper has no daemon and waits, no rival has its licence. Nor its room, ever.
 * 5. At the end no keeper is left. */
mtype = { running, frozen, gone,               /* the frame */
          leased, lapsed, dead, joining,   /* its host */
          attended, unclaimed, claimed, ending,
          watching, absent, claiming, found, over,   /* the vigil */
          Await, Forsake, Attempt, Found, Gone };
mtype frame = running, host = leased, held = attended, vigil = watching;
chan to_host = [3] of { mtype };
chan to_need = [2] of { mtype };
byte faults = 2;
bool connected = true, attempt = true, booked = true, lien = true, forsaken, patient = true, gate_open = true;
bool unsent, spoilt, edited, stamps_edited, afresh, job_killed, rival_licence, rival_room;

#define has_lease (host == leased)
#define give_up if :: !forsaken && vigil != absent -> to_host!Forsake :: else fi; forsaken = true

inline lose_messages() { do :: to_host?_ :: empty(to_host) -> break od; do :: to_need?_ :: empty(to_need) -> break od }

active proctype keeper() {
end:
  do
  :: atomic { frame == running -> unsent = true;
       assert(attempt && !afresh && !spoilt && !rival_licence && !rival_room) }
  :: atomic { frame == running && (!connected || !has_lease) -> frame = frozen }
#ifdef THAW_UNCLAIMED
  :: atomic { frame == frozen && connected && has_lease -> frame = running }
#else
  :: atomic { frame == frozen && connected && has_lease && gate_open && held == attended -> frame = running }
#endif
  :: atomic { frame == running && held == attended && has_lease && connected -> /* It finishes. */
       assert(!stamps_edited); frame = gone }
  :: atomic { frame != gone && held == ending && connected -> frame = gone }
  :: atomic { frame == frozen && patient && (!connected || host == lapsed || host == dead) -> patient = false }
  :: atomic { frame == frozen && !patient && !connected -> frame = gone }
  od
}

active proctype machine() {
end:
  do
  :: atomic { faults > 0 && has_lease -> faults--; host = lapsed }
  :: atomic { host == lapsed && connected -> host = leased; patient = true }
  :: atomic { faults > 0 && has_lease -> faults--; host = lapsed; connected = false }
  :: atomic { faults > 0 && frame != gone -> faults--; frame = gone }
  /* The verdict. A keeper holds the lifeline, and follows the lease. */
#ifdef NO_LIFELINE
  :: atomic { host == lapsed && (frame != running || !connected) ->
#else
  :: atomic { host == lapsed && frame != running ->
#endif
       host = dead; gate_open = false; attempt = false; booked = false; lose_messages();
       if :: vigil != over -> vigil = absent :: else fi;
#ifdef NO_LIEN
       lien = false
#endif
     }
  :: atomic { host == dead -> connected = false; host = joining }
  /* The warden. It may discard at any time, as for a neighbour's sake. */
  :: atomic { unsent && gate_open -> assert(!afresh); unsent = false }
#ifdef EARLY_GATE
  :: atomic { !gate_open && has_lease -> gate_open = true }
#else
  :: atomic { !gate_open && has_lease && (!unsent || held == claimed) -> gate_open = true }
#endif
  :: atomic { !gate_open && unsent && host != dead -> unsent = false; spoilt = true;
#ifndef NO_KILL
       frame = gone
#endif
     }
  :: atomic { host == joining && (patient || frame == gone) -> host = leased; held = unclaimed;
       connected = frame != gone; patient = true;
#ifndef NO_BOOKING
       booked = connected
#endif
     }
  :: atomic { has_lease && to_host?[Await] -> to_host?_;
       if :: frame != gone && held == unclaimed -> held = claimed; to_need!Found :: else fi }
  :: atomic { has_lease && to_host?[Forsake] -> to_host?_; held = (held == gone -> gone : ending) }
  :: atomic { has_lease && to_host?[Attempt] -> to_host?_;
       if :: held == claimed -> held = attended; attempt = true; assert(!rival_room); vigil = (vigil == found -> watching : vigil) :: else fi }
#ifndef NO_ENDING
  :: atomic { has_lease && held == unclaimed && frame != gone -> held = ending }
#endif
  :: atomic { has_lease && held == attended && job_killed && frame != gone -> held = ending }
  :: atomic { has_lease && frame == gone && !unsent && held != gone -> held = gone; booked = false; to_need!Gone }
  od
}

active proctype need() {
  bool is_sent;
end:
  do
  :: atomic { vigil == absent && has_lease -> vigil = claiming; is_sent = false; to_host!(forsaken -> Forsake : Await) }
#ifdef HASTY_VIGIL
  :: atomic { vigil == absent && !has_lease -> vigil = over; lien = false }
#else
  :: atomic { vigil == absent && !has_lease && (!patient || frame == gone) && (connected || frame == gone) -> vigil = over; lien = false }
#endif
#ifdef SECOND_VIGIL
  :: atomic { vigil == over && held == unclaimed && frame != gone && has_lease && empty(to_host) -> vigil = absent }
#endif
  :: atomic { to_need?Found -> vigil = (vigil == claiming -> found : vigil) }
  :: atomic { to_need?Gone -> vigil = over; lien = false }
  :: atomic { vigil == found && !forsaken && !is_sent && !job_killed ->
       if
#ifndef NO_COMPARISON
       :: edited -> give_up
#endif
       :: else -> assert(!edited); is_sent = true; to_host!Attempt;
#ifdef LATEST_STAMPS
          if :: stamps_edited = true; edited = true :: skip fi
#endif
       fi }
  :: atomic { job_killed && !forsaken && (vigil == absent || vigil == claiming || vigil == found) -> give_up }
#ifdef NO_ANSWER
  :: atomic { !afresh && (vigil == over || forsaken) -> afresh = true }
#else
  :: atomic { !afresh && (vigil == over || (forsaken && vigil == absent)) -> afresh = true }
#endif
  od
}

active proctype others() {
end:
  do
  :: atomic { !edited -> edited = true }
  :: atomic { !job_killed -> job_killed = true }
  :: atomic { !rival_licence && !booked && !lien -> rival_licence = true;
       assert(frame == gone || !patient || vigil == over && connected) }
  :: atomic { !rival_room && !booked && has_lease -> rival_room = true }
  od
}

active proctype at_the_end() { timeout -> assert(frame == gone) }

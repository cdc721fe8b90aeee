// check: three_attempts
// refute: note_outlasts_a_later_run -DNOTE_STAYS
// refute: only_a_kept_need_removes_the_note -DPLAIN_NEED_PASSES_BY
// refute: outputs_are_not_compared -DNO_COMPARISON
// refute: each_attempt_stamps_the_outputs_anew -DLATEST_RECORD
// refute: resumed_job_does_not_look_for_the_tmpdir -DNO_MARK
// refute: counts_are_not_checked -DNO_SURVEY
// refute: lost_need_claims_its_frame -DLATE_CLAIM
// refute: frame_waits_for_ever -DNO_PATIENCE
/* One kept frame that outlasts its job's attempt (src/frames/kept_notes.h). keeping.pml has what happens within one.
 * The job has three attempts, each of which may be lost at any step, or be the last before a `vp resume`. The script of a
 * later one may spoil the outputs, and its need may not be kept. The host stops twice, and a rival wants the one licence.
 *
 * 1. The frame neither runs nor writes once a later run has begun.
 * 2. It goes on only with its outputs as it left them, and its TMPDIR.
 * 3. It never runs beside a rival that has its licence.
 * 4. At the end no frame is left. */
mtype = { running, frozen, gone,
          down, unclaimed, claimed, attended, ending,                      /* the frame, at its host */
          prologue, script, reading, awaiting, forsaking, removing, rendering, lost };   /* the job's attempt */
mtype frame = running, held = attended, job = rendering;
byte attempt = 1, faults = 2;
byte noted = 1;                   /* The attempt in the note, or 0 for no note. */
byte recorded_for;                /* The value of `noted` for which the outputs' stamps are on record, */
bool recorded_spoilt;             /* and what they were. */
bool spoilt, later_run, has_tmpdir = true, rival, in_excess, unsent, has_frame = true, old_vigil;

#ifdef NO_MARK
#define finds_tmpdir true
#else
#define finds_tmpdir has_tmpdir
#endif
#ifdef NO_COMPARISON
#define finds_same_outputs true
#else
#define finds_same_outputs (recorded_for == noted && recorded_spoilt == spoilt)
#endif

active proctype host() {
end:
  do
  :: atomic { frame == running -> unsent = true; assert(!later_run && !spoilt && has_tmpdir && !rival) }
  :: atomic { frame == running -> frame = gone; unsent = false }
  :: atomic { faults > 0 && held != down -> faults--; held = down; frame = (frame == gone -> gone : frozen) }
  :: atomic { held == down -> held = unclaimed;
#ifndef NO_SURVEY
       in_excess = rival
#endif
     }
  :: atomic { held == claimed && unsent -> assert(!later_run); unsent = false }
  :: atomic { frame == frozen && unsent && held != claimed -> frame = gone; unsent = false }   /* A discard. */
  :: atomic { frame == frozen && held == ending -> frame = gone; unsent = false }
#ifndef NO_PATIENCE
  :: atomic { frame == frozen && held == unclaimed -> held = ending }
#endif
#ifdef LATE_CLAIM
  :: atomic { old_vigil && held == unclaimed -> old_vigil = false; held = claimed }
  :: atomic { held == claimed && !has_frame -> held = unclaimed }
#endif
  od
}

active proctype attempts() {
end:
  do
  :: atomic { job != lost && (attempt < 3 || frame == frozen) ->
       old_vigil = old_vigil || has_frame; has_frame = false; job = lost; held = (held == claimed -> unclaimed : held) }
  /* A running frame holds the next attempt up, or at least its need. */
  :: atomic { job == lost && attempt < 3 && frame != running -> attempt++; job = prologue;
       if :: has_tmpdir = false /* The job had ended, and is resumed. */ :: skip fi }
  :: atomic { job == prologue -> job = script;
#ifdef LATEST_RECORD
       recorded_for = 0;
#endif
       if :: recorded_for != noted -> recorded_for = noted; recorded_spoilt = spoilt :: else fi }
  :: atomic { job == script -> job = reading; if :: spoilt = true :: skip fi }
  :: atomic { job == reading ->
       if
       :: noted == 0 -> job = rendering; later_run = true
#ifdef PLAIN_NEED_PASSES_BY
       :: noted != 0 -> job = rendering; later_run = true
#endif
       :: noted != 0 -> job = forsaking
       :: noted != 0 && finds_tmpdir && finds_same_outputs -> noted = attempt; job = awaiting; has_frame = true
       fi }
  :: atomic { job == awaiting && held == unclaimed -> held = claimed }
  :: atomic { job == awaiting && held == claimed && frame == frozen ->
       if
       :: !in_excess -> held = attended; frame = running; job = rendering
       :: job = forsaking
       fi }
  :: atomic { job == rendering && has_frame && frame == frozen -> job = awaiting }
  :: atomic { job == awaiting && (held == down || frame == gone) -> job = forsaking }
  :: atomic { job == forsaking && held != down && held != ending -> held = ending }
  :: atomic { job == forsaking && (held == down || frame == gone) -> job = removing; has_frame = false }
  :: atomic { job == removing -> job = rendering; later_run = true;
#ifndef NOTE_STAYS
       noted = 0
#endif
     }
  od
}

active proctype others() {
end:
  atomic { held == down -> rival = true }
}

active proctype at_the_end() { timeout -> assert(frame == gone) }

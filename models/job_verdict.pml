// A verdict on one job of a silent node, which keeps its other jobs. It is not built: see journal/job-verdicts.md.
//
// A process of the job is on the node X, or on its way there. Its parent is on Y. X has a short lease from the
// coordinators A, B and C. A view may declare the job dead on X, and the parent then reports the process as lost.
// X stays the same incarnation, so its links deliver all that they hold, however late. Anybody may pause.
//
// check: safe
// refute: vote_within_lease -DVOTE_WITHIN_LEASE
// refute: grant_to_the_unaware -DGRANT_TO_THE_UNAWARE
// refute: late_exit_is_heard -DLATE_EXIT_IS_HEARD
// refute: late_signal_is_heard -DLATE_SIGNAL_IS_HEARD
// refute: late_image_lands -DLATE_IMAGE_LANDS
// refute: late_image_enters -DLATE_IMAGE_ENTERS
// refute: node_runs_again -DNEVER_AGAIN

#define carries(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) >= 2)
mtype = { nothing, image, status, signal };

bool verdict;           // In the store.
byte aware, voted;      // Which coordinators have that view, and which have voted for it.
byte granted;           // Which have granted in this tick. A lease is one tick.
byte acks;              // On X's latest heartbeat,
bool beat_is_fresh, beat_is_aware;
bool lease, x_is_aware, y_is_aware;

bool on_x, on_y = true;
mtype to_x = nothing, to_y = nothing;
byte reports;  // To the parent's wait.
bool is_reported_lost;

active proctype clock() {
  do
  :: d_step { lease = false; beat_is_fresh = false; granted = 0 }
  od
}

#ifdef VOTE_WITHIN_LEASE
#define may_vote true
#else
#define may_vote (!(granted & me))
#endif
#ifdef GRANT_TO_THE_UNAWARE
#define has_obeyed true
#else
#define has_obeyed beat_is_aware
#endif

active [3] proctype coordinator() {
  byte me = 1 << (_pid - 1);
  do
  :: d_step { (aware & me -> has_obeyed : !(voted & me)) -> acks = acks | me; granted = granted | me }
  :: d_step { !(aware & me) && may_vote -> voted = voted | me }
  :: d_step { carries(voted) -> verdict = true }
  :: d_step { verdict -> aware = aware | me }
  od
}

active proctype x() {
  do
  :: d_step { acks = 0; beat_is_fresh = true; beat_is_aware = x_is_aware }
  :: d_step { beat_is_fresh && carries(acks) -> lease = true }
  :: d_step { verdict && !x_is_aware -> x_is_aware = true; on_x = false }
  :: d_step { lease && on_x -> assert(!is_reported_lost) }  // It writes a file.
  :: d_step { lease && on_x && to_y == nothing -> to_y = signal }  // To another job.
  :: d_step { lease && on_x && to_y == nothing -> on_x = false; to_y = status }
  :: d_step { lease && on_x && to_y == nothing -> on_x = false; to_y = image }
  :: d_step {
       lease && to_x == image -> to_x = nothing;
#ifdef LATE_IMAGE_ENTERS
       on_x = true
#else
       on_x = !x_is_aware
#endif
     }
#ifdef NEVER_AGAIN
  :: assert(!(is_reported_lost && lease))
#endif
  od
}

#if defined(LATE_EXIT_IS_HEARD)
#define unfiltered status
#elif defined(LATE_SIGNAL_IS_HEARD)
#define unfiltered signal
#elif defined(LATE_IMAGE_LANDS)
#define unfiltered image
#else
#define unfiltered nothing
#endif

active proctype y() {
  do
  :: d_step { on_y -> assert(!is_reported_lost) }
  :: d_step { on_y && !y_is_aware -> on_y = false; to_x = image }
  :: d_step {
       verdict && !y_is_aware -> y_is_aware = true;
       is_reported_lost = !on_y && reports == 0;
       reports = reports + is_reported_lost
     }
  :: d_step {
       to_y != nothing ->
       if
       :: y_is_aware && to_y != unfiltered -> skip
       :: else ->
          on_y = on_y || to_y == image;
          reports = reports + (to_y == status);
          assert(reports <= 1 && !(to_y == signal && is_reported_lost))
       fi;
       to_y = nothing
     }
  od
}

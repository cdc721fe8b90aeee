// check: a_host_dies
// refute: parents_say_nothing -DNO_TESTIMONY
// refute: the_last_correction_stands -DLAST_STANDS
/* A dead node's share of a job's counts (src/jobs/progress_estates.h). It ran three needs, which all succeeded. Their
 * parent and each of two coordinators have heard some prefix of that. The parent's node has forgotten the first need,
 * of which at least one coordinator has heard. The record must come to count what the parent was told. */
#define NEEDS 3
byte told, heard[2], finished;
byte reported, corrected_done, corrected_ends; /* The record. */
bool has_account;

#define counted (corrected_ends != 0 && corrected_ends >= reported -> corrected_done : reported)

proctype coordinator(byte me) {
  byte done = heard[me], ends = heard[me], need = 1;
  bool is_first = !has_account;
  atomic { if :: is_first && done > reported -> reported = done :: else fi; has_account = true }
#ifndef NO_TESTIMONY
  do
  :: need == NEEDS -> break
  :: atomic { need < NEEDS ->
       if :: need < heard[me] -> done-- :: else -> ends++ fi;
       if :: need < told -> done++ :: else fi;
       need++ }
  od;
  atomic {
    if
#ifdef LAST_STANDS
    :: true -> corrected_done = done; corrected_ends = ends
#else
    :: ends > corrected_ends -> corrected_done = done; corrected_ends = ends
#endif
    :: else
    fi }
#endif
  atomic { finished++; assert(finished < 2 || counted == told) }
}

init {
  atomic {
    select(told : 1 .. NEEDS);
    select(finished : 1 .. NEEDS); heard[0] = finished;
    select(finished : 0 .. NEEDS); heard[1] = finished;
    finished = 0;
    run coordinator(0); run coordinator(1) }
}

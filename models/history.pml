// check: takeovers
// refute: old_term_does_not_look -DNO_LOOK
// refute: new_term_reads_first -DNO_CLAIM
// refute: lost_file_is_passed_over -DNO_RETRY
/* The files of one job's history (src/annals/writer.h). The scribes of three terms write two pages each. Any may
 * stall or die at any step, so all may be at work together. What one has reported written is always in some file. */
#define TERMS 3
byte exists, lines[TERMS], reported;
#define bit(t) (1 << (t))
#define has_later(t) (exists >= bit(t + 1))

active [TERMS] proctype scribe() {
  byte listed, copy, k;
end1:
  !has_later(_pid);
#ifndef NO_CLAIM
  exists = exists | bit(_pid);
#endif
end2:
  atomic { !has_later(_pid) -> listed = exists }
read:
  atomic { copy = bit(_pid); k = TERMS }
  do
  :: k == 0 -> break
  :: atomic { k > 0 -> k--;
       if
       :: listed & exists & bit(k) -> copy = copy | lines[k]
#ifndef NO_RETRY
       :: listed & ~exists & bit(k) -> listed = exists; goto read
#endif
       :: else
       fi }
  od;
  atomic { lines[_pid] = copy; exists = exists | bit(_pid) }
  do
  :: k == _pid -> break
  :: atomic { k < _pid -> if :: listed & bit(k) -> lines[k] = 0; exists = exists & ~bit(k) :: else fi; k++ }
  od;
end3:
  atomic { !has_later(_pid) -> reported = reported | bit(_pid) }

  /* An append to a file that has just been removed succeeds, and is lost. */
  atomic { if :: exists & bit(_pid) -> lines[_pid] = lines[_pid] | bit(TERMS + _pid) :: else fi }
#ifndef NO_LOOK
end4:
  !has_later(_pid);
#endif
  reported = reported | bit(TERMS + _pid)
}

active proctype reader() { assert((reported & ~(lines[0] | lines[1] | lines[2])) == 0) }

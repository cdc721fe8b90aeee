// A renderer may skip a file that exists, though a run that did not finish has left only half of it. So each
// run of a `need -o` leaves a *mark* for each output, which says what it found there. The next run *sets
// aside* what an unfinished one has made, under a hidden name beside it, until a run is done. A write that
// lands late then goes to that file too. journal/whole-pictures.md
//
// Nothing in a folder is set aside, since others may write there too. The next run must write again each file
// that has changed there, or it has failed.
//
// A mark is a symbolic link, which is made whole by one call. If it is lost, nothing is set aside, and a run
// that then leaves the file as it was has failed.
#pragma once

#include "base/errnos.h"
#include "streams/local_things.h"

namespace vproc::files {

class SharedPaths;

// As those of receipts.h.
OrErrno<local::Reply> mark_run(const local::MarkRun& request, SharedPaths* shared);

}  // namespace vproc::files

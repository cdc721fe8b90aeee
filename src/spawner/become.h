// What a child of the spawner does between its fork and its first work for a user. Each int is 0 or an errno.
#pragma once

#include "agent/orders.h"

namespace vproc::spawner {

// For the spawner itself: the daemon's terminal, folder and scheduling policy are no business of any job's.
void leave_daemons_ways();

// Puts the caller's future children in a time namespace whose monotonic clocks are `lead` ahead of its own.
int shift_clocks(Duration lead);

// These and `shift_clocks` use /proc, so they come before the job's is mounted.
std::uint64_t process_limit_of(const agent::StartAgent& order);  // 0 if there is none.
void take_limits(const agent::StartAgent& order);

// Takes the job's user and groups for good, and the name `name`, which must fit in `title`.
int become(const Job& job, char* title, const char* name);

// The kernel does not check a process that was forked by root against its new user's limit.
bool is_within_process_limit();

}  // namespace vproc::spawner

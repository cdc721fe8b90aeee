// The errors of system calls, and which of them say nothing about the file that was asked for.
#pragma once

#include <cerrno>
#include <string_view>
#include <tl/expected.hpp>

namespace vproc {

template <class T>
using OrErrno = tl::expected<T, int>;

// Linux reports a shortage of processes as EAGAIN, which here means "wait". These errnos, which no file
// call gives on a machine's own account, stand for troubles of ours.
inline constexpr int out_of_processes = EUSERS;  // The machine or the user has no process or thread to spare.
inline constexpr int too_many_agents = ETOOMANYREFS;  // The user has too many jobs at work on the node.
inline constexpr int agent_lost = EOWNERDEAD;         // The job's agent on the node was killed or misbehaved.
inline constexpr int wrong_user = ENOPROTOOPT;        // A daemon that is not root serves only its own user.
inline constexpr int node_unreachable = ENOLINK;      // A job's /proc could not hear from a node.
inline constexpr int no_jobs_proc = ENOPKG;           // A job's PID is looked up in the machine's /proc.

// Whether the call failed for a shortage or a fault, so that its question has no answer.
constexpr bool is_no_answer(int error) {
  switch (error) {
    case out_of_processes:
    case too_many_agents:
    case agent_lost:
    case wrong_user:
    case node_unreachable:
    case no_jobs_proc:
    case ENOMEM:
    case ENOBUFS:
    case EMFILE:
    case ENFILE: return true;
    default: return false;
  }
}

// Of those, the ones that nothing in the call can have caused, so that another machine may well do.
constexpr bool is_machines_trouble(int error) {
  return error == out_of_processes || error == too_many_agents || error == agent_lost || error == ENOMEM ||
         error == ENOBUFS || error == ENFILE;
}

// As strerror, but with our meaning for those above.
std::string_view describe_errno(int error);

}  // namespace vproc

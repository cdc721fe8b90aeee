// vp's exit statuses, and how it tells of failure.
#pragma once

#include <functional>
#include <string_view>

#include "client/protocol.h"
#include "vproc/notice.h"

namespace vproc::cli {

inline constexpr int success = 0;
inline constexpr int final_no = 1;
inline constexpr int usage_error = 2;
inline constexpr int cannot_tell =
    69;  // EX_UNAVAILABLE, where `try_again` would promise that nothing happened.
inline constexpr int try_again = 75;  // EX_TEMPFAIL

inline constexpr std::string_view first_process_lost = "the job's first process was killed by node failure";

// Each prints "vp: ..." on stderr. Those that return a status give the one to exit with.
void warn(std::string_view message);
int complain(int status, std::string_view message);
int report(const client::Failure& failure, std::string_view subject = {});
void report(const Notices& notices);
// As Notices::describe, with operators' names.
std::vector<std::string> describe(const Notices& notices);

// What they would print goes to `to` instead, until this is called with null.
void divert_warnings(std::function<void(std::string_view)> to);

}  // namespace vproc::cli

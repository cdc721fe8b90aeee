// Errors that say whether to retry. "Cannot tell" is never "no such process".
#pragma once

#include <cstdint>
#include <string_view>
#include <tl/expected.hpp>

namespace vproc {

enum class Error : std::uint8_t {
  // Final answers.
  no_such_process,
  no_children,
  no_such_node,
  not_permitted,
  invalid,
  refused,        // A move that cannot be made. The process runs on at its source.
  queue_full,     // The target has too many signals pending.
  limit_reached,  // The job has too many processes, or the node has no PID left.
  interrupted,    // A signal must be taken first.
  // Retryable.
  unavailable,      // Nothing happened: a node that the call needs is silent or recovering.
  outcome_unknown,  // It may have happened: retry under the same request ID.
  // Final too. It comes last because clients know the errors by number.
  out_of_memory,  // The user has all of the node's memory that one may have.
};

constexpr bool is_retryable(Error e) { return e == Error::unavailable || e == Error::outcome_unknown; }
std::string_view describe(Error error);

template <class T = void>
using Result = tl::expected<T, Error>;
inline tl::unexpected<Error> fail(Error error) { return tl::unexpected(error); }

}  // namespace vproc

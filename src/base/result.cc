#include "base/result.h"

namespace vproc {

std::string_view describe(Error error) {
  switch (error) {
    case Error::no_such_process: return "no such process";
    case Error::no_children: return "no child processes";
    case Error::no_such_node: return "no such node";
    case Error::not_permitted: return "operation not permitted";
    case Error::invalid: return "invalid argument";
    case Error::refused: return "the move was refused";
    case Error::queue_full: return "the target's signal queue is full";
    case Error::limit_reached: return "too many processes";
    case Error::interrupted: return "interrupted by a signal";
    case Error::unavailable: return "a node that this needs is not answering; try again";
    case Error::outcome_unknown: return "the outcome is unknown; try again with the same request ID";
    case Error::out_of_memory:
      return "your jobs hold all the memory that one user may have in this node's daemon";
  }
  return "unknown error";
}

}  // namespace vproc

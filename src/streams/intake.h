// Takes a pipe's bytes ahead of a real program that reads them unseen, and gives back those that it leaves.
//
// The pipe's home allows that only while no other node holds the read end, and serves nobody else until the
// rest is back. It keeps no copy: if this node dies first, the stream is lost.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "vproc/backlogs.h"

namespace vproc {

class Intake {
 public:
  // A `one_block` intake takes only what one request finds, and does not wait for a writer.
  enum class Reach : std::uint8_t { one_block, far };
  struct Hooks {
    std::function<void(std::string_view)> block;  // In order. The last is empty: the intake should then end.
    std::function<void(Debt)> ended;              // What was left is in the job's backlog, at that place.
  };
  virtual ~Intake() = default;

  // Each counts from the first block. No hook is called from inside them.
  virtual void note_read(std::uint64_t bytes) = 0;
  virtual void end(std::uint64_t bytes_read) = 0;  // It must be called. The intake may then be dropped.
};

}  // namespace vproc

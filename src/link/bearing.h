// Whose doings a message can reveal, so that its preface need say no more than matters.
#pragma once

#include "base/ids.h"

namespace vproc {

struct Bearing {
  enum class Kind : std::uint8_t { anybody, nobody, sender, job, origin };
  Kind kind = Kind::anybody;
  JobId job;
  NodeId origin{};

  static Bearing none() { return {Kind::nobody}; }
  // What the sending node has itself begun. Each of those below includes this.
  static Bearing of_sender() { return {Kind::sender}; }
  static Bearing of(JobId job) { return {Kind::job, job}; }
  static Bearing of_signal_from(JobId job) { return job == JobId{} ? none() : of(job); }  // Or from no job.
  // For a tracker: the groups, sessions and jobs whose IDs that node gave out.
  static Bearing of_ids_from(NodeId origin) { return {Kind::origin, {}, origin}; }
  auto operator<=>(const Bearing&) const = default;
};

}  // namespace vproc

// What a job's command may mean by the local places that it mentions, for a client whose machine has no node.
// It goes by the words alone, and reads them roughly as a shell would.
#pragma once

#include "ties/places.h"

namespace vproc::ties {

struct Mentions {
  // Paths inside a local place that may be the client's files. That is any but a pattern to search for, or a
  // name that the command makes for itself.
  std::vector<std::string> files;
  // Shell patterns for all the names at the top of a local place that may be meant. They need no quoting.
  std::vector<std::string> patterns;
  std::vector<std::string> other_words;  // The first few that could be paths.
};

Mentions mentions_in(std::span<const std::string> arguments, const Places& places);

}  // namespace vproc::ties

// A job's attempts of needs for the web page, a screenful at a time.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/history/inquiry.h"

namespace vproc::cli {

struct FrameView {
  std::string state, find, sort;  // Each may be empty.
  std::size_t from = 0, count = 0;
};

// An attempt that has made way for other work has the state `evicted` there, and has not failed.
nlohmann::ordered_json page_of_frames(const JobsFrames& all, const FrameView& view);

}  // namespace vproc::cli

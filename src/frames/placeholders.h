// The places for a frame's number in the words of `need --each`: {}, {04}, {first}, {last} and {first:04}.
#pragma once

#include <string>
#include <string_view>

#include "base/frame_list.h"

namespace vproc::frames {

// {} and {04} give `frame`, which is one of `chunk`. {{}} gives {}. Other braces stay, as do those after a $.
std::string fill_in(std::string_view word, FrameSpan chunk, FrameNumber frame);
// Whether the word has {} or {04}, and so differs among the frames of one chunk.
bool names_each_frame(std::string_view word);
bool has_placeholder(std::string_view word);

}  // namespace vproc::frames

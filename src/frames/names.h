// The needs that a user means by such words as `beauty.40-60,99` or `beauty`.
#pragma once

#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "base/frame_list.h"

namespace vproc::frames {

// A name such as `beauty.57` or `beauty.57~2` is of the layer `beauty`, and its first frame is 57.
struct NameParts {
  std::string_view layer;
  std::optional<FrameNumber> first;

  static NameParts of(std::string_view name);
};

// One word of NAMES. It means the need of just that name, every need of that layer, or the needs of a layer
// that have any of those frames.
class NamePattern {
 public:
  explicit NamePattern(std::string word);

  // `frames` is how many the need has, from the one in its name.
  bool matches(std::string_view name, std::uint64_t frames = 1) const;
  const std::string& word() const { return word_; }
  const std::string& layer() const { return layer_; }  // These two are empty unless it has a list of frames.
  const std::vector<FrameNumber>& frames() const { return frames_; }
  // What is wrong with the part that looks like a list of frames, if anything. It may still be a name.
  const std::string& mistake() const { return mistake_; }

 private:
  std::string word_, layer_, mistake_;
  std::vector<FrameNumber> frames_;  // In order.
};

}  // namespace vproc::frames

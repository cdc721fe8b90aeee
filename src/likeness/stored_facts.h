// The bytes of a model's log: entries, each after its length and a checksum.
#pragma once

#include "likeness/known_programs.h"

namespace vproc::likeness {

std::string encode_entry(const ModelsFacts& facts);
// Up to the first that is not whole. A crash leaves one at the end of a file, and nobody was told of that.
std::vector<ModelsFacts> decode_entries(std::string_view bytes);

}  // namespace vproc::likeness

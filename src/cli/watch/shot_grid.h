// A shot for the web page: each of its needs once, by its latest state.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/history/shot.h"

namespace vproc::cli {

// Its layers in the order in which they began, each with its needs in the order of their frames. Needs that
// have no frame are in one layer with no name.
nlohmann::ordered_json grid_of(const Shot& shot);
// By a `key` of that grid. Null if there is none.
const ShotNeed* find_in_grid(const Shot& shot, std::string_view key);
nlohmann::ordered_json describe_for_grid(const ShotNeed& need);
// The media type of a picture that browsers can show, or else empty.
std::string_view picture_type_of(std::string_view path);

}  // namespace vproc::cli

// `vp resume --redo`. A need's receipt, checkpoint and mark of a skip are all named after how often it has
// been redone. So nothing has to be removed, and a redo outlasts any number of lost attempts of the job.
// Redos are kept as they were typed, so they reach needs that no attempt has come to yet.
#pragma once

#include <set>

#include "frames/names.h"
#include "vproc/types.h"

namespace vproc::frames {

std::vector<Redo> redos_for(const NamePattern& word);
Redo redo_of_layer(std::string_view layer);
Redo redo_of_need(std::string_view name, std::string output);
std::set<std::string> layers_of(const std::vector<Redo>& redos);
std::string_view layer_of(const Redo& redo);

struct RedoneNeed {
  std::string_view name;
  std::uint64_t frames = 1;  // From the one in its name.
  std::string_view output;   // Its first, as in NeedFacts.
  std::string_view outer;    // What `redos_of` gave for the need around it.
};
// Another text after each redo that means the need, or one around it. Empty if there has been none.
std::string redos_of(const RedoneNeed& need, const std::vector<Redo>& all);
std::string as_redone(std::string digest, std::string_view redos);

}  // namespace vproc::frames

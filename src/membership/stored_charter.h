// The charter as the store has it. In every build it begins with the number of its writer's protocol.
#pragma once

#include "membership/charter.h"
#include "membership/store.h"

namespace vproc::membership {

std::string encode_stored_charter(const Charter& charter);
std::optional<Charter> decode_stored_charter(std::string_view record);

// The store has a whole charter, and for a large cluster the changes since. A read of the first key gets
// both.
inline constexpr const char* record_key = "view/record";
inline constexpr const char* changes_key = "view/record/changes";
bool is_stored_in_parts(const Charter& charter);

// Both include the view's fence, and keep Charter::whole_in true.
std::vector<Store::Entry> writes_of_whole(Charter& charter);
std::vector<Store::Entry> writes_of_successor(Charter& next);
// A record may be too large for one request. This gives commits that are not, to be made in order. None but
// the last changes what a reader finds.
std::vector<Store::Transaction> in_steps(Store::Transaction swap);

std::optional<Charter> charter_in(const Store::Entries& entries);  // Empty if it is damaged.
// Empty unless there are changes, and they are all that `earlier` lacks.
std::optional<Charter> changes_in(const Store::Entries& entries, const Charter& earlier);

}  // namespace vproc::membership

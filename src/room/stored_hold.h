#pragma once

#include "stored/format.h"
#include "vproc/tenancy.h"

namespace vproc::stored {

template <>
inline constexpr auto fields<HoldId> = std::tuple{Field{1, &HoldId::view}, Field{2, &HoldId::serial}};

}  // namespace vproc::stored

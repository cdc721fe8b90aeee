// Both a job's record and its plan hold these.
#pragma once

#include "stored/format.h"
#include "vproc/types.h"

namespace vproc::stored {

template <>
inline constexpr auto fields<Redo> =
    std::tuple{Field{1, &Redo::name},     Field{2, &Redo::first}, Field{3, &Redo::last},
               Field{4, &Redo::asked_in}, Field{5, &Redo::step},  Field{6, &Redo::output}};

}  // namespace vproc::stored

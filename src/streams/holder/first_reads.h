// An attempt of `need --retry` takes nothing from an input that it has inherited until its need knows that it
// does. So that outlives the attempt's node, and no other reader can be mistaken for it.
//
// A read that would find nothing takes nothing. So one of a pipe first waits, as a poll does, for data.
#pragma once

#include "streams/holder/call.h"
#include "vproc/kernel.h"

namespace vproc::streams {

// As in Lease::inputs.
std::uint64_t input_number(const Stream& stream);
// If not, the need is being told, and `self` will be woken.
bool may_take_input(Kernel& kernel, Vproc& self, const Stream& stream);

// Before a call is taken further. False if it must wait for `self` to be woken.
bool admit_call(Kernel& kernel, Vproc& self, Call& call);
// After that. True if it was only waiting for data, and is now to be taken further again.
bool go_on_from_wait(Call& call);

}  // namespace vproc::streams

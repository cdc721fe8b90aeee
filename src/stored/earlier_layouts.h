// Puts what builds of protocols 4 to 7 stored into the present format. Those wrote fields by position.
//
// Each function gives back bytes that are already in the present format, or that fit no earlier layout, as
// they are.
#pragma once

#include <string>
#include <string_view>

namespace vproc::stored {

std::string upgrade_job_record(std::string_view bytes);
std::string upgrade_plan(std::string_view bytes);
std::string upgrade_orphans(std::string_view bytes);
// `bytes` follow the number of the protocol, with which every build's charter begins.
std::string upgrade_charter(unsigned protocol, std::string_view bytes);

}  // namespace vproc::stored

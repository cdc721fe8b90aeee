// The program `need` is vsh under another name. A daemon sees to it that there is one, for jobs' PATH.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace vproc {

// Gives the folder that has it: that of vpd and vsh if the link is or can be there, since it is the likeliest
// to be the same on every machine, and otherwise `bin` in the cluster's folder. Empty if there is no vsh.
std::string provide_need(const std::filesystem::path& cluster_folder);
// Adds the folder to the end of PATH, if that is set and lacks it. True if it did.
bool add_to_path(std::vector<std::string>& environment, const std::string& folder);

// Patterns for `uncompared`. Any build of these will do that speaks the farm's protocol, and each machine's
// own does.
std::vector<std::string> own_programs(const std::string& folder_of_need);

}  // namespace vproc

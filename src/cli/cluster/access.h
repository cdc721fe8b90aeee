// The verbs of `vp cluster` that give access, and take it away. Each returns an exit status.
#pragma once

#include <filesystem>
#include <string>

namespace vproc::cli {

int save_ticket(const std::filesystem::path& file);
int revoke_tickets(const std::string& user);
// Takes the credentials in `folder`, and etcd's key if it is there, one step through a change.
// Unless forced, it first makes sure that every node has the last step.
int rekey(const std::filesystem::path& folder, bool is_forced);

}  // namespace vproc::cli

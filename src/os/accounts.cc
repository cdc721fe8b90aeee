#include "os/accounts.h"

#include <grp.h>
#include <pwd.h>

#include <climits>
#include <vector>

#include "base/numbers.h"

namespace vproc::os {
namespace {

template <class Entry>
std::optional<std::uint32_t> look_up(const std::string& name,
                                     int (*find)(const char*, Entry*, char*, std::size_t, Entry**),
                                     std::uint32_t Entry::*id) {
  if (const auto number = parse_number<std::uint32_t>(name)) return number;
  std::vector<char> space(1 << 20);  // A group's entry names all its members.
  Entry entry{};
  Entry* found = nullptr;
  find(name.c_str(), &entry, space.data(), space.size(), &found);
  return found != nullptr ? std::optional(entry.*id) : std::nullopt;
}

}  // namespace

std::optional<std::uint32_t> user_named(const std::string& name) {
  return look_up(name, getpwnam_r, &passwd::pw_uid);
}

std::optional<std::uint32_t> group_named(const std::string& name) {
  return look_up(name, getgrnam_r, &group::gr_gid);
}

std::string name_of_user(std::uint32_t id) {
  std::vector<char> space(1 << 16);
  passwd entry{};
  passwd* found = nullptr;
  getpwuid_r(id, &entry, space.data(), space.size(), &found);
  return found != nullptr ? entry.pw_name : std::to_string(id);
}

OrErrno<std::optional<Memberships>> memberships_of(std::uint32_t user) {
  std::vector<char> space(1 << 16);
  passwd entry{};
  passwd* found = nullptr;
  const int error = getpwuid_r(user, &entry, space.data(), space.size(), &found);
  if (error != 0 && error != ENOENT) return tl::unexpected(error);
  if (found == nullptr) return std::nullopt;
  int count = NGROUPS_MAX;
  std::vector<gid_t> groups(count);
  if (getgrouplist(entry.pw_name, entry.pw_gid, groups.data(), &count) >= 0) groups.resize(count);
  return Memberships{entry.pw_gid, {groups.begin(), groups.end()}};
}

}  // namespace vproc::os

// Things that each node has, such as GPUs. A view says how many of each kind. Only the node itself knows
// their names, and it alone decides which need gets which, so no matcher's mistake could give one out twice.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "room/need.h"

namespace vproc::room {

inline constexpr std::uint32_t most_devices = 256;  // Of one kind on one node.

Parsed<std::string> parse_device_kind(std::string_view text);
Parsed<void> check_device_names(const std::vector<std::string>& names);
std::string describe_devices(const Counts& devices);  // "dongle:1,gpu:2"
// The variables that tell a command which devices are its own.
std::map<std::string, std::string> variables_for(const Devices& devices);

Counts count_devices(const Devices& devices);
Devices numbered_devices(const Counts& counts);  // From "0".
// The first of `free` of each kind, which must have enough.
Devices pick_devices(const Devices& free, const Counts& wanted);
void remove_devices(Devices& devices, const Devices& some);

// Tells devices from counted things, since `need -r` asks for both.
class DeviceKinds {
 public:
  // Gives a node's latest incarnation, alive or not, or null if it never joined.
  using MemberOf = std::function<const Member*(NodeId)>;

  DeviceKinds(const Roster& roster, MemberOf member_of) : roster_(roster), member_of_(std::move(member_of)) {}

  // A name means a device if any node that has ever joined has such. If the farm counts it too, both apply.
  Need resolve(Need need) const;

 private:
  const Roster& roster_;
  MemberOf member_of_;
  mutable std::set<std::string> kinds_;
  mutable ViewNumber found_in_ = 0;
};

}  // namespace vproc::room

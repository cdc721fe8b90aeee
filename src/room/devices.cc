#include "room/devices.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace vproc::room {
namespace {

constexpr std::size_t longest_kind = 16, longest_name = 100;
// VP_ and one of these in capitals is a variable that means something else.
constexpr std::array<std::string_view, 7> reserved_kinds{"attempt", "cluster", "farm",  "history",
                                                         "node",    "resume",  "ticket"};

}  // namespace

Parsed<std::string> parse_device_kind(std::string_view text) {
  const auto is_plain = [](char c) { return absl::ascii_islower(c) || absl::ascii_isdigit(c); };
  if (text.empty() || text.size() > longest_kind || !std::ranges::all_of(text, is_plain)) {
    return tl::unexpected(
        fmt::format("'{:.40}' is not a kind of device: use up to {} small letters and digits, such as gpu",
                    text, longest_kind));
  }
  if (std::ranges::count(reserved_kinds, text) != 0)
    return tl::unexpected(
        fmt::format("'{}' cannot be a kind of device, since its VP_ variable has another use", text));
  return std::string(text);
}

Parsed<void> check_device_names(const std::vector<std::string>& names) {
  if (names.size() > most_devices)
    return tl::unexpected(fmt::format("a node may have {} of a kind", most_devices));
  const auto is_plain = [](char c) { return absl::ascii_isgraph(c) && c != ','; };
  for (const std::string& name : names) {
    if (name.empty() || name.size() > longest_name || !std::ranges::all_of(name, is_plain))
      return tl::unexpected(fmt::format(
          R"('{:.40}' is not one device's name: write ["0", "1"], with no blank or comma in a name)", name));
    if (std::ranges::count(names, name) > 1) return tl::unexpected(fmt::format("'{}' is named twice", name));
  }
  return {};
}

std::string describe_devices(const Counts& devices) {
  std::vector<std::string> parts;
  for (const auto& [kind, count] : devices) parts.push_back(fmt::format("{}:{}", kind, count));
  return fmt::to_string(fmt::join(parts, ","));
}

std::map<std::string, std::string> variables_for(const Devices& devices) {
  std::map<std::string, std::string> variables;
  for (const auto& [kind, names] : devices) {
    const std::string list = fmt::to_string(fmt::join(names, ","));
    variables["VP_" + absl::AsciiStrToUpper(kind)] = list;
    if (kind == "gpu") variables["CUDA_VISIBLE_DEVICES"] = list;
  }
  return variables;
}

Counts count_devices(const Devices& devices) {
  Counts counts;
  for (const auto& [kind, names] : devices) counts[kind] = static_cast<std::uint32_t>(names.size());
  return counts;
}

Devices numbered_devices(const Counts& counts) {
  Devices devices;
  for (const auto& [kind, count] : counts) {
    for (std::uint32_t number = 0; number < count; ++number) devices[kind].push_back(std::to_string(number));
  }
  return devices;
}

Devices pick_devices(const Devices& free, const Counts& wanted) {
  Devices picked;
  for (const auto& [kind, count] : wanted)
    picked[kind].assign(free.at(kind).begin(), free.at(kind).begin() + count);
  return picked;
}

void remove_devices(Devices& devices, const Devices& some) {
  for (const auto& [kind, names] : some) {
    for (const std::string& name : names) std::erase(devices[kind], name);
  }
}

Need DeviceKinds::resolve(Need need) const {
  if (need.counts.empty()) return need;
  const View& view = roster_.view();
  if (std::exchange(found_in_, view.number) != view.number) {
    // What waits for a device that has been taken out must fail, and not wait for a count of that name.
    for (const auto& [name, count] : counts_in(view)) kinds_.erase(name);
    for (std::uint16_t number = 1; number <= max_node; ++number) {
      const Member* member = member_of_(NodeId{number});
      if (member == nullptr) continue;
      for (const auto& [kind, count] : member->capacity.devices.or_blank()) kinds_.insert(kind);
    }
  }
  for (const auto& [name, count] : need.counts) {
    if (kinds_.contains(name)) need.devices[name] = count;
  }
  return need;
}

}  // namespace vproc::room

// The farm's shared folders are declared among its settings. likeness/shared_folders.h says what they mean.
#pragma once

#include <algorithm>
#include <boost/crc.hpp>
#include <functional>
#include <map>
#include <string>

namespace vproc {

inline constexpr std::string_view folder_prefix = "shared:";
using FolderSettings = std::map<std::string, std::string>;  // Without the prefix.

// `text_of` gives a setting's value.
template <class Settings, class TextOf = std::identity>
FolderSettings folder_settings_in(const Settings& all, TextOf text_of = {}) {
  FolderSettings folders;
  for (auto each = all.lower_bound(std::string(folder_prefix));
       each != all.end() && each->first.starts_with(folder_prefix); ++each)
    folders.emplace(each->first.substr(folder_prefix.size()), std::invoke(text_of, each->second));
  return folders;
}

// A node's word that it has all which certain settings ask of it.
enum class FolderProof : std::uint32_t { none = 0, of_no_settings = 1 };

// With its tag, it ends the setting of a folder that only some nodes need.
inline constexpr std::string_view tag_word = "tag=";

inline bool has_folder_for(const std::string& tag, const FolderSettings& folders) {
  const std::string ending = ' ' + std::string(tag_word) + tag;
  return std::ranges::any_of(folders, [&](const auto& folder) { return folder.second.ends_with(ending); });
}

// For a node that has these tags.
template <class Tags>
FolderProof proof_of(const FolderSettings& folders, const Tags& tags) {
  boost::crc_32_type sum;
  for (const std::string& tag : tags) {
    if (has_folder_for(tag, folders)) sum.process_bytes(tag.c_str(), tag.size() + 1);
  }
  for (const auto& [key, value] : folders) {
    sum.process_bytes(key.c_str(), key.size() + 1);
    sum.process_bytes(value.c_str(), value.size() + 1);
  }
  return FolderProof{sum.checksum() | 1U};
}

}  // namespace vproc

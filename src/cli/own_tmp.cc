#include "cli/own_tmp.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <fstream>

#include "net/system.h"
#include "ties/places.h"

namespace vproc::cli {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

constexpr std::size_t longest_script = 1 << 20, most_entries = 4096, most_names = 256;
// What these name is replaced, is the login's and not the job's, or is vp's own.
constexpr std::array unused_variables{
    "TMPDIR=", "TMP=", "TEMP=",       "TEMPDIR=",    "XDG_RUNTIME_DIR=", "TMUX=",
    "OLDPWD=", "_=",   "KRB5CCNAME=", "XAUTHORITY=", "SESSION_MANAGER=", "VP_"};

// 0 unless it is the user's.
mode_t type_of_own(const std::string& path) {
  struct stat found {};
  return lstat(path.c_str(), &found) == 0 && found.st_uid == geteuid() ? found.st_mode & S_IFMT : 0;
}

bool is_data(mode_t type) { return type != 0 && type != S_IFSOCK; }

bool is_in_name(char c) { return absl::ascii_isalnum(c) || c == '.' || c == '_' || c == '-' || c < 0; }

// "/tmp" begins a path in "cat /tmp/a" and in "-I/tmp/a", but not in "/mnt/tmp/a" or "${HOME}/tmp/a".
bool may_precede_path(std::string_view before) {
  if (before.ends_with('"')) before.remove_suffix(1);
  if (before.ends_with('}') || before.ends_with(')') || before.ends_with('~')) return false;
  const auto* const word = std::find_if_not(before.rbegin(), before.rend(), is_in_name).base();
  return word == before.end() || *word == '-';
}

// `text` begins with a path, which may end at any character that is unusual in names. The folder of an
// agent's socket is no data.
std::string own_file_at_start_of(std::string_view text, std::size_t first_name) {
  std::string found;
  text = text.substr(0, first_name + NAME_MAX);
  text = text.substr(0, text.find('\n'));
  for (std::size_t end = first_name + 1; end <= text.size(); ++end) {
    if (end < text.size() && is_in_name(text[end])) continue;
    const std::string path = ties::normal_path(text.substr(0, end));
    const mode_t type = path.size() > first_name && ties::is_replaced(path) ? type_of_own(path) : 0;
    if (type != 0) found = is_data(type) ? path : "";
  }
  return found;
}

std::string own_file_in(std::string_view text) {
  for (const std::string_view place : ties::replaced_places) {
    const std::string start = std::string(place) + '/';
    for (std::size_t at = text.find(start); at != text.npos; at = text.find(start, at + 1)) {
      if (!may_precede_path(text.substr(0, at))) continue;
      if (std::string file = own_file_at_start_of(text.substr(at), start.size()); !file.empty()) return file;
    }
  }
  return {};
}

// Empty for a binary.
std::string text_of(const std::string& script) {
  std::error_code error;
  std::string text(std::min<std::uintmax_t>(fs::file_size(script, error), longest_script), '\0');
  if (error) return {};
  std::ifstream(script, std::ios::binary).read(text.data(), std::ssize(text));
  return text.starts_with("\177ELF") ? "" : text;
}

std::string own_file_mentioned(const client::Launch& launch, const std::string& script) {
  Words texts = launch.arguments;
  if (!script.empty()) texts.push_back(text_of(script));
  std::ranges::copy_if(launch.environment, std::back_inserter(texts), [](std::string_view variable) {
    return std::ranges::none_of(unused_variables,
                                [&](const char* name) { return variable.starts_with(name); });
  });
  for (const std::string& text : texts) {
    if (std::string file = own_file_in(text); !file.empty()) return file;
  }
  return {};
}

bool has_only_sockets(const fs::path& folder) {
  std::error_code error;
  fs::directory_iterator entry(folder, error), end;
  if (entry == end) return false;
  while (entry != end && entry->is_socket(error)) entry.increment(error);
  return entry == end;
}

Words own_names_in(const char* folder) {
  Words names;
  std::error_code error;
  fs::directory_iterator entry(folder, error), end;
  for (std::size_t seen = 0; !error && entry != end && seen < most_entries && names.size() < most_names;
       entry.increment(error), ++seen) {
    const mode_t type = type_of_own(entry->path());
    if (is_data(type) && (type != S_IFDIR || !has_only_sockets(entry->path())))
      names.push_back(entry->path());
  }
  return names;
}

Words files_among(const Words& arguments) {
  Words paths{fs::current_path()};
  const std::string here = paths.front() + '/';
  int looks_left = 16;  // For relative names, of which there may be thousands.
  for (const std::string& argument : arguments) {
    if (argument.starts_with("/dev/std") || argument.starts_with("/dev/fd/") ||
        argument.starts_with("/proc/"))
      continue;  // The job's own.
    const bool is_relative = !argument.starts_with('/');
    const fs::path name = is_relative ? argument.substr(argument.find('=') + 1) : argument;
    if (is_relative && name.native().find("..") == argument.npos && --looks_left < 0) continue;
    std::error_code error;
    fs::path path = fs::canonical(name, error);
    if (error && is_relative && name.has_parent_path()) path = fs::canonical(name.parent_path(), error);
    if (!error && (!is_relative || !(path.native() + '/').starts_with(here))) paths.push_back(path);
  }
  return paths;
}

}  // namespace

void describe_own_files(client::Launch& launch, const std::string& script) {
  launch.own_paths = files_among({launch.arguments.begin() + 1, launch.arguments.end()});
  if (net::read_file("/proc/self/mountinfo").value_or("").find(ties::job_folders_prefix) != std::string::npos)
    return;
  if (std::string file = own_file_mentioned(launch, script); !file.empty())
    launch.own_paths.push_back(std::move(file));
  launch.own_paths.emplace_back();
  for (const char* folder : {"/tmp", "/var/tmp"})
    std::ranges::move(own_names_in(folder), std::back_inserter(launch.own_paths));
}

}  // namespace vproc::cli
